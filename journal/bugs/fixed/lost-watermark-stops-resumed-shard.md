# After a start on machine images, a later ordinary restart stopped the shard

- **Found by** a model-run test of the core.
- **Symptom.** A region resumed from images while the other was unreachable, and `status` was healthy. Its next restart read the watermark of the lost history, and waited for a disk that no longer existed.
- **Cause.** The resumed history used the same terms again, and stayed below the lost position. Nothing compared the two until a recovery did.
- **Fix.** Voters that resume without the other region's answer skip over 1,024 terms. A leader whose log spans such a gap reads that region's watermark before it overwrites it. If the log lacks the position,
  `status` fails until `force-recovery --accept-data-loss`, which also skips the lost sequence numbers. The first reproduction expects a healthy cluster at that point, so it cannot pass unchanged.
- **Test.** `loss_that_a_late_watermark_shows_is_reported_until_the_operator_accepts_it`.
- **Limit.** The shard serves meanwhile, because it has acknowledged later commits. A leader whose log is truncated beyond the gap can no longer compare.
