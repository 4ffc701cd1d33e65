# Concurrent `delete_range` bundles over long keys sometimes exceed `memory_mib`

Found by the script of an earlier bug, `tests/known-issues/range-deletes-exceed-memory.py`, which shows it only in some runs. No fix has been tried.

- **Symptom.** Six databases each delete 10,000 keys of 2 KB at once, on nodes of 512 MiB. On a busy machine, `59130293` peaked at 563 MiB in one run and at 471 in another, and `a94ce624` at 520.
- **Cause.** Not traced. Each such bundle makes an entry of about 40 MB, which every replica copies.
