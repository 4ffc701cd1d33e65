# An idle shard did not replace a watermark that its keeper had lost

A model-run test suspected it from the code, and the simulator reproduced it.

- **Symptom:** The control shard resumed on machine images. Any time later, the voters of an idle shard did too, and lost commits unreported.
- **Cause:** A leader wrote a position only if it exceeded the last one that it had written.
- **Fix:** Every 15th interval, which is 30 s, it writes all positions.
- **Costs:** An idle node that leads shards makes two commits per 30 s, one of them in another region.
- **Test:** The simulator's `idle_shard_writes_its_watermark_again_after_the_keeper_has_lost_it`.
