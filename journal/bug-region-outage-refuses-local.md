# During the outage of one region, gateways of another refuse their own healthy databases with 429

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/region-outage-refuses-local.mjs` shows it.

- **Class:** other promise (availability, under an ordinary fault).
- **Trigger:** 3 regions of 3 nodes; one region is down. One gateway gets a fixed 2,000 commits/s of 1 KB, without retries, spread over
  6,000 databases of that region (the brief has about 6,700 per region). Another token sends 20 commits/s to a database in the gateway's own region.
- **Expected:** all 400 commits of the local database succeed.
- **Actual:** 139 to 141 of 400 get 429 `overloaded`: "node 0.0 holds 0 bytes of pending requests, and the database's 0 are its whole share of
  max_pending_bytes 0". With `memory_mib = 2400` and 4,000 commits/s of 4 KB, 129 of 400.
- **Cause:** `Router::admit_request` in crates/kuroshio-routing/src/router/admission.rs. A request to an unreachable region stays pending for
  the whole 10 s, and memory is shared only by database. The rule leaves `1 / (2n + 1)` free for `n` databases, which is nothing for thousands
  that fail together. `Routers::update_router` (crates/kuroshio-core/src/routers.rs) then gives the local shards' router a limit of 0.
  The threshold is a request rate of one router share per 10 s: 1.7 MB/s per gateway at 512 MiB. Client retries lower it.
- **Repeats:** `region-outage-refuses-local.mjs` 2 of 2 runs at 512 MiB, 1 of 1 at 2,400 MiB. `--control` (the same load, no outage)
  commits all 40,400, exit 0. With 2,000 databases in strict rotation, the single local caller was not refused.
- **Elsewhere:** by reading, one shard without a quorum that holds many databases has the same effect, and the same test refuses the node's
  catalog and placement requests and those that it relays as an ingress. The gateway's byte budget is shared only by token.
- **Fix:** bound pending memory per destination region and per shard as well, with the same rule, so that one failure domain holds at most
  two thirds. Refuse its excess as `unavailable`. Exempt system databases.

**From a second reproduction, partly by reading:** `polls-exhaust-router.md`, which needs no fault. By reading: `BudgetShare::can_admit` on a leader, and the gateway's budget when many tokens wait for the same region.
