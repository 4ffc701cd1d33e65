# A leader overwrote the home region's watermark that showed its loss

Found by a model-run test.

- **Symptom:** In a cluster of one region, the voters of a shard started on machine images, and the control shard 12 s later. Acknowledged commits were lost, and `status` was healthy.
- **Cause:** A leader that awaited its comparison withheld only the write to the other region. With two regions, it also never compared the home region's watermark, which may be the newer one.
- **Fix:** The writer reads each control shard's watermark before its first write of a term there, and writes only if the replica accepts it. The reader now serves only recoveries.
- **Costs:** The first write of a term takes one more round trip. A watermark that shows a loss stays unchanged until the operator accepts it, now also in the home region.
- **Test:** The simulator's `late_watermark_of_the_home_region_is_compared_before_it_is_overwritten`.
