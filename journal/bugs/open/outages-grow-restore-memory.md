# Outages multiply the memory of `restore --all`

Found by a model-run test of [the fix of stalled restores](../fixed/unavailable-home-blocks-restore-all.md), which causes it. `tests/known-issues/outages-grow-restore-memory.py` shows it.

- **Symptom.** With 24 databases of 27 MB, the peak is 485 MiB without an outage, and 1,059 MiB after three of 22 s. The data is correct.
- **Cause, from reading.** A stalled database releases its permit in `StallFlag::run_with_permit`, but keeps its prefetched pages, and continues without the permit. So each outage admits another set of databases.
- **Not fixed.** Nothing was built.
