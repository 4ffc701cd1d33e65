# One tenant's calls to missing databases get another tenant's commits refused

Found by a model-run test. `tests/known-issues/missing-names-refuse-other-tenants.py` shows it. No fix has been tried.

**Kind:** other promise (isolation).

**Promise:** C36, "other databases are not refused"; A1, every node serves any database "as soon as its creation returns"; `configuration.md`, "one tenant leaves room for the others".

**Trigger:** plain use, without a fault. Six callers with a read token for `tenant*` send batches of 1,000 reads to names that do not exist, as an application with a database per player does before it creates them.

**Expected and actual:** only that token gets 429. Another tenant gets 429, "1000 catalog lookups are queued, which is the limit", for 8 to 18% of its first commits to new databases, and a quarter of its descriptions of unused names.

**Repeats:** 3 of 3; control 0 of 2.

**Cause** (read; the message shows it): `CoalescedReader::join_batch` (`kuroshio-catalog/src/coalesced_reader.rs`) has one batch of 1,000 keys per 20 ms for all tokens, first come first served. One `/v1/batch` can fill it. The renewal of the read lease (`wait_for_latest_request`) and the lookups of child nodes use the same reader.

**Fix:** give lookups the token's share, as the memory budgets do, and exempt the node's own keys. Let the excess wait for the next batch instead of refusing whoever comes last.
