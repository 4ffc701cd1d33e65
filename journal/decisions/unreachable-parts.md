# Shards, paths and nodes that look alive

Each fault was reproduced on the running program, and has a test on real sockets.

| Problem | Options | Choice |
|---|---|---|
| With 2 of 6 nodes dead, one creation in six named a shard without a quorum, and could then be neither confirmed nor deleted | A health flag from the controller: it is late by its failure timeout, and the control shard may be the one that is down. Assigning a pending record to another shard: a delayed `Configure` would leave an orphan, and a name keeps its id forever | A read barrier on the shard before the record is written. It costs one round trip per call, and 3 s when a shard is down. A shard that fails in between leaves a pending record, which is [abandoned](../bugs/fixed/kb29-pending-creation.md) |
| A node that was dialed on a secondary address replied from its primary one | Set the source of every packet: the batched `sendmmsg` path has no such option, so every packet would cost a system call | Set it only on a link whose dialed address differs from the routing table's choice |
| 1,350-byte packets never crossed an MTU of 1,280 | Path MTU discovery: its black hole detection reacts to loss bursts, and a copy of a message that was sized before the fallback no longer fits. Not built | A default of 1,232 bytes. A full link needs about 10% more packets (computed, not measured); `max_packet_bytes` raises it |
| A deadlocked node kept its sockets open | systemd's watchdog covers one supervisor only. A timeout by the clock would end a process after every long pause of its machine | A thread that counts its own checks, so a pause counts as one |
