# Before the finalization, the retirement of a move's target freed the only copy

- **Found by:** a model-run test of upgrades, on real processes.
- **Symptom:** At cluster version 7, the target's region was destroyed just after the seal, and retired. The source freed its complete copy. The operator could not finalize first, because that needs every node.
- **Cause:** [The step that ends a seal](kn4-retired-target-loses-sealed-source.md) needs version 8, so the driver kept the earlier release's `Release`.
- **Fix:** The source stays sealed. The catalog ends the move at the lost target, so `retire-region` completes, and it names the way back. After `cluster finalize`, the source serves again and is routed.
- **Costs:** The database is unavailable and listed as lost until the finalization. A leader that still runs `3fea47d4` frees the copy.
- **Test:** `sealed_source_of_a_lost_target_keeps_its_copy_until_the_finalization`.
