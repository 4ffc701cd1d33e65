# A token that fills its share gets unrelated tokens refused

Found by a model-run test. `tests/known-issues/tokens-collide-in-budget-shares.py` shows it. No fix has been tried.

**Kind:** other promise (isolation).

**Promise:** S11 and `configuration.md`, a token "holds at most twice what is still free, so one tenant leaves room for the others"; C36, "other databases are not refused".

**Trigger:** plain use in a cluster with thousands of tokens, as with one per database. One token opens event streams until it gets 429. Each of 20,000 other tokens, which hold nothing, then polls a feed on a shared HTTP/2 connection.

**Expected and actual:** a third of the budget is free, so every poll is served. About 5 of the tokens get 429 for every poll, for as long as the streams stay open. A cluster with 60,000 tokens would have 15 such victims per heavy token and node. The manual does not mention it.

**Repeats:** 3 of 3, with 5, 1 and 5 tokens; control 0 of 1.

**Cause** (read; 20,000 / 4,096 is 4.9): `compute_share_index` (`kuroshio-budget/src/lib.rs`) hashes holders to 4,096 counters, so colliding tokens have one share in every budget of the gateway, and in `DecodingLimiter`. The hash is fixed for the life of the process, so a retry does not help.

**Fix:** count exactly, with one reference-counted counter per active token in the session. Alternatively, use two independent counters per holder and take the lower.
