# One token's commits to many databases fill the router, and other tenants get 429

Found by a model-run test. `tests/known-issues/many-databases-fill-router.py` shows it. No fix has been tried.

**Kind:** other promise (isolation).

**Promise:** C36, "other databases are not refused"; S11 and `configuration.md`, a token "holds at most twice what is still free, so one tenant leaves room for the others".

**Trigger:** plain heavy use, without a fault. One token keeps 6,000 commits of 3 KB in flight on one `Exchange` stream, spread over its 10,000 databases. The nodes have 512 MiB, and an fsync takes 50 ms.

**Expected and actual:** only that tenant is refused, as in the control, which sends the same load to one database. Instead about half of another tenant's single small commits get 429.

**Repeats:** 3 of 3; control 0 of 2.

**Cause** (read; the refusals say "node 0.0 holds 16778300 bytes of pending requests"): the router's memory (`kuroshio-routing/src/router/admission.rs`) is shared by database, not by token, so thousands of databases leave nothing free. The token's limit at the gateway does not prevent that: two thirds of 8% exceed the router's 5% (`MemoryShares::new` in `kuroshio-node/src/memory.rs`). The leader's `BudgetShare::can_admit` is also per database.

**Fix:** each request already carries the id of its secret, so apply the share rule to it in the router and the leader too. At least, always admit a small request of a database that holds nothing, from a reserve that the token's share limits.
