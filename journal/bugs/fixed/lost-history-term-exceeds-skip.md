# A loss went unreported if the lost history had skipped more terms

Found by a model-run test of the fixes of overrides and restarts.

- **Symptom:** A shard resumed on machine images while the other region was paused. `status` never reported the loss, and the next restart stopped the shard.
- **Cause:** Each unverified restart skips terms, also in the lost history. The leader took a watermark with a higher term for that of a successor.
- **Fix:** Such a leader steps down into a term above the watermark's. The next leader's log contains the position if it was a successor's, and otherwise the loss is reported. Its entries exceed the watermark, so a restart resumes.
- **Cost:** A deposed leader that reads its successor's watermark causes one more election.
- **Test:** `loss_is_reported_although_the_lost_history_has_skipped_more_terms`.
