# The feed of a restored database showed erased values

Found by model-run tests of backup and restore. A read token got a purged and erased value from the feed of a copy, although the source's feed had lost it.

**Cause.** A load writes the snapshot and then repeats the removals, and its last 16 MiB of events stayed readable. The same held for an import.

**Fix.** The batch that ends a load trims the whole feed.

**Tests.** `end_of_a_load_trims_its_feed`.
