# Concurrent `delete_range` bundles over long keys sometimes exceed `memory_mib`

Found by the script of an earlier bug, `tests/known-issues/range-deletes-exceed-memory.py`, which shows it only in some runs.

- **Symptom.** Six databases each delete 10,000 keys of 2 KB at once, on nodes of 512 MiB. On a busy machine, `59130293` peaked at 563 MiB in one run and at 471 in another, and `a94ce624` at 520.
- **Measurement.** jemalloc's heap profile showed at most 330 MiB of live memory: about 150 for one apply and its memtable, 40 of received entries, 40 of overlay, and 20 for each copy of an entry that is logged or sent.
  The program adds 55. The rest was freed memory, which a node below half of `memory_mib` checked only once a second.
- **Change.** Near the limit, the allocator now releases freed memory before each allocation of 8 MiB or more, on the allocating thread. `large_allocation_near_the_limit_first_releases_freed_memory` tests it.
- **Result.** Seven runs peaked at 400 to 445 MiB, and seven without the change at 437 to 481.
- **Why it stays open.** None of those runs exceeded the limit, so the failure itself was not seen to end. No budget counts the copies of such an entry, and a slow follower can hold one for each of its shards.
