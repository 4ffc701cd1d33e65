# A truncation of the log hid a loss on machine images

Found by a model-run test of the fixes of overrides and restarts.

- **Symptom:** If the other region answered more than a minute after the start on images, or the leader changed after that time, `status` reported no loss.
- **Cause:** Only the log showed the skip of terms. After its truncation, a leader overwrote the watermark without a comparison.
- **Fix:** A truncation moves the positions on both sides of each skip to the Raft state, which keeps the last 64. A watermark between them shows a loss.
- **Rejected:** Retaining the log until the comparison, which a busy shard cannot afford during the outage of a region.
- **Cost:** Version 2 of the Raft state, from cluster version 8. Each leader of a shard that has skipped terms reads the other region's watermark before its first write there.
- **Limits:** A snapshot does not carry the skips, so a leader that has installed one since does not report the loss. At cluster version 7, the bug remains.
- **Test:** `loss_is_reported_after_a_truncation_and_a_restart`.
