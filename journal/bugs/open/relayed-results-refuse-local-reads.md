# Results that an ingress only relays fill its read budget, and local reads of other databases are refused

Found by a model-run test. `tests/known-issues/relayed-results-refuse-local-reads.py` shows it. No fix has been tried.

**Kind:** other promise (isolation of tenants).

**Promise:** C36, "An overloaded database works at capacity and its excess gets 429; other databases are not refused".

**Trigger:** plain use. 240 clients in another region read 750 kB each from one database, over links of 40 Mbit/s. No fault, no loss. An open loop of 250 kB reads shows it too.

**Expected and actual:** a local client reads 10 kB from three other databases, 30 times per second, and uses no link between regions.
It should never be refused. 3 to 20% of its reads get 429, for up to 19 s:
"the read results of the replica's node hold 42756849 of 33554432 bytes".

**Repeats:** 4 of 4 runs; control (6 readers) 0 of 2.

**Cause** (read; `kuroshio_node_result_bytes` confirms it): `node_core.rs`, `send_router_message`, charges every queued result above 4 KiB to the node's result budget with `force_bytes`.
A leader's own results are bounded by the requester's share before the read runs. A relayed result was collected on another node, whose reservation ended with the quick hop to the ingress.
Nothing bounds it but the send queue (5% of the memory), which exceeds the budget (4%). Then `compute_free_bytes` is 0 for every requester.

**Fix:** give relayed results their own budget, and let an ingress delay or refuse the reads of a gateway whose share of it is full.
