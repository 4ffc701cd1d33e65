# Behind a load balancer, a Deno KV client without a watch stays on a cut-off node

Found by a model-run test. `tests/known-issues/deno-client-stays-on-cut-off-node.mjs` shows it. No fix has been tried.

**Severity:** hang after one ordinary fault. The client is unavailable for the whole partition, although its database commits.

**Promise:** deno-kv.md recommends TCP load balancers, and D9 moves clients off a cut-off node "so that a load balancer can choose another node". D2: "The node retries through a failover".
No sentence promises this for a client without a watch, and B6 permits refusals. So it is a gap in the design of D9, not a false answer.

**Trigger:** `Deno.openKv` through HAProxy (TCP mode, `GET /readyz`). The node that has the client's connection is cut off from the other two.

**Seen:** the balancer excludes the node after 3 s, and a new client works. In 70 s, no call of the connected client succeeds: each `set` throws "Unspecified write error" after 30 s, and no `get` returns.
The control differs only by one idle `watch`, and recovers after 20 s.

**Cause (read):** only `Watcher::retire_if_cut_off` (`kv_connect/watch.rs`) retires a connection of a cut-off node. `read_snapshot` answers 503, which Deno repeats on the same HTTP/2 connection without end,
and `write_atomically` keeps the connection too. Generated gRPC clients and pooled HTTP clients have the same exposure (not run).

**Suggested fix:** in `connection/`, retire every connection (GOAWAY, or `Connection: close`) whose request ends as `unavailable` or `timeout` while `is_cut_off()`. This also fixes `stream-stays-on-cut-off-node`.

**Repeats:** 2 of 2 runs of `3fea47d4`; the control passed 2 of 2.
