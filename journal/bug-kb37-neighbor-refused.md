# An overloaded database gets its token's other databases refused

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb37-neighbor-refused.py` shows it.

- **Class:** other promise. docs/overload.md "Other bounds" mentions a share per token, but its first paragraph promises more.
- **Trigger:** the Rust SDK, which obeys credits, offers 100,000 small commits/s to one database 150 ms away. HTTP callers with the same token send about 200
  commits/s to three other databases. The nodes have `memory_mib = 512` and share one core.
- **Expected:** 200 for every commit of a neighbor.
- **Actual:** 74 and 79 of about 3,270 get 429: "the gateway's requests and results hold N of N bytes, and N more exceed the requester's share".
- **Cause:** `Service::identify_holder` (crates/kuroshio-gateway/src/service/mod.rs) divides the gateway's memory by token only, and gives the admin token no bound.
  One database's backlog can fill that share.
- **Repeats:** 2 of 2, and 2 of 2 with fewer callers (one with the admin token). The control passes. None was refused with separate tokens (2 runs), with 4,000-byte
  values (1 run), or within one region (3 runs).
- **Elsewhere:** with 60,000-byte values, 1 of 1,535 commits of a neighbor got "the request waited more than 30 ms for an overloaded leader"
  (crates/kuroshio-replica/src/replica/requests.rs). That may be the simulator's case; its cause is not known.
- **Fix (possible):** once a request is decoded, charge it to a share of its token and database, also for the admin token.
