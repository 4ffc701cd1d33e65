# Leads on overrides and restarts

Model-run tests of consensus and of disaster recovery left these suspicions.

| Lead | Verdict |
|---|---|
| The watermark of a lost history stops a later restart | Reproduced and [fixed](fixed/lost-watermark-stops-resumed-shard.md) |
| While the other region is down, its writes delay the home region's watermark by 3 s | Confirmed by reading. The two writers are now independent |
| The status lists the lost shards of a retired region, so `force-recovery` always ends with "Do not erase" | Confirmed by reading. It now lists only founded shards |
| With two voters, a node stays a voter however long it is down, so a retired token needs no quick restart for a rollback | Covered by [the proof of the node's key](fixed/kn21-retired-admin-token-takes-over-node.md), which does not depend on the membership |
| One override skips up to 3 x 2^32 sequence numbers | Each voter adds its own skip to the term that it has adopted from the others. No number is issued twice, so the runbook now says "a multiple of" |
| After a control shard has lost commits, an idle shard never writes its watermark there again | Reproduced in the simulator and [fixed](fixed/idle-shard-keeps-lost-watermark.md) |
