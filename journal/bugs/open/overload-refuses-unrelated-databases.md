# An overloaded database makes a gateway refuse the idle databases that hash to its memory counter

Found by a model-run test. `tests/known-issues/overload-refuses-unrelated-databases.py` shows it. No fix has been tried.

**Kind:** other promise (isolation of tenants).

**Promise:** C36, "An overloaded database works at capacity and its excess gets 429; other databases are not refused".

**Trigger:** plain use with more than about 4,000 databases. One database fills its share of a router's memory, here with 250 kB commits at five times the capacity of its link.
With the brief's 60,000 databases, each has about 14 such partners.

**Expected and actual:** 20,000 idle databases in the gateway's own region should commit. Four of them, always the same, get 429 `overloaded` for 3 to 5 of their 5 commits:
"the database's 11263095 are its whole share of max_pending_bytes", although they have nothing pending. The other 19,996 are never refused.

**Repeats:** 5 of 5 runs; control (1,000 databases, the same load) 0 of 2.

**Cause** (read; the victims are those that the hash predicts): `router/memory.rs`, `PendingMemory::database_bytes`, has `SHARE_COUNT` = 4,096 counters, indexed by `compute_share_index`.
`charge_request` treats the sum of a counter as the database's. With several routers, partners in the same router are affected.
`kuroshio-budget` hashes tokens, requesting nodes and the gateway's partitions in the same way (not run).

**Fix:** count exactly, in a map of the holders that have pending bytes. At least confirm a refusal against an exact count, which is needed only while a share is full.
