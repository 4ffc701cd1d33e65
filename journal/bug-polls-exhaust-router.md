# A read token with several databases fills a node's router, and other databases are refused

**Open.** Found by model-run tests. `tests/known-issues/polls-exhaust-router.py` shows it at `46e4bfa`. It passed 2 of 2 runs once
[open requests counted toward their token](bug-unreserved-stream-memory.md), but the shares of the router are unchanged.

- **Class:** security (denial of service across tenants).
- **Trigger:** a read token on `studio-*` sends rounds of about 9,000 valid polls (`wait_ms=999`, a prefix of 2 KB) on one HTTP/2 connection: 6,000 to its first database, and a third as many to each of 15 more. No fault. `memory_mib = 512`.
- **Expected:** no commit of another tenant is refused.
- **Actual:** 9 to 12% of that tenant's commits get 429: "the database's 0 are its whole share of max_pending_bytes". The script pauses for 1.3 s between rounds.
- **Cause:** `get_changes` (`crates/kuroshio-gateway/src/http/changes.rs`) reserves nothing in the token's share while a poll waits. `Router::admit_request` (`crates/kuroshio-routing/src/router/admission.rs`) lets each database take two thirds of what is free, so about 10 databases in turn take all of it.
- **Repeats:** 3 of 3 with 20 rounds, and 3 of 4 with 8. A round must arrive within 1 s, so a very busy machine can miss it. The control (the same polls to one database) passed 4 of 4.
- **The same mistake elsewhere:** `region-outage-refuses-local.md` and `unreserved-stream-memory.md`.
- **Suggested fix:** charge a waiting poll to its token, as `Exchange` does with `TASK_OVERHEAD_BYTES`. Keep a token's largest share of the gateway's budget (2/3 of 8%) below the router's whole budget (5%).
