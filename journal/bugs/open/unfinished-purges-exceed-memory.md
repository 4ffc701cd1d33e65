# Unfinished purges of many databases take every node to 2.5 times `memory_mib`

Found by a model-run test. `tests/known-issues/unfinished-purges-exceed-memory.py` shows it. No fix has been tried.

**Kind:** crash (a machine of that size kills the node), other promise.

**Promise:** C44, "Resident memory stays within `memory_mib`"; `configuration.md`, "Work reserves its memory before it starts". None of its four exceptions applies. Each bundle is within A33.

**Trigger:** heavy use within the limits, without a fault. One token commits one bundle of 100 `purge_range` to each of its 50,000 empty databases, with 200 commits in flight.

**Expected and actual:** at most 512 MiB, with `rate_limited` or `overloaded` for the excess. All three nodes reach about 1,300 MiB. With `delete_range` of the same bounds they reach 250 MiB. `erase` grows alike: 470 MiB with 20,000 databases, against 502 MiB for purges.

**Repeats:** 3 of 3; control 0 of 2.

**Cause** (read; `kuroshio_pipeline_loaded_databases` stays at all of them): the limit of 100 purges and 16 KiB is per database (`check_purge_limits` in `kuroshio-pipeline/src/sequencer/request_admission.rs`). The databases of a shard take turns at a fixed rate, so the backlog grows with their number. Each waiting database stays loaded, with the bounds in several copies of its descriptor, and admission counts none of that after the apply.

**Fix:** charge the descriptors of loaded databases to the cache budget, and unload those that only wait for a turn. Refuse further purges and erasures with `rate_limited` once a shard's backlog exceeds a share of the memory.
