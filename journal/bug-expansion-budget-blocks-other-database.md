# One large `delete_range` on a slow link stops another shard's database for 20 s

- **Open.** Found by model-run tests of the [bound on range deletions](bug-range-deletes-exceed-memory.md), which caused it.
  `tests/known-issues/expansion-budget-blocks-other-database.py` shows it.
- **Cause.** A deletion of 20 MB of keys holds a small node's whole expansion budget until it is replicated and applied. Another
  database waits from its first bundle that expands by 3 MiB.
- **Not tried.** A reservation for each shard, or one after a wait of 1 s. Either would let concurrent deletions exceed `memory_mib`
  again, which is worse.
