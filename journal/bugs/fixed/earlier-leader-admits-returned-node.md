# A leader on `3fea47d4` with a truncated log admits a node that returns with lost commits

- **Found by:** a model-run test of [the fix for returned followers](returned-follower-drops-its-last-commits.md).
- **Symptom:** The survivors of `--accept-data-loss` run `3fea47d4`, and write more than the 256 MiB that the log retains. An absent node returns unerased, is admitted, and a snapshot replaces the only copy of the lost commits.
- **Cause:** That release stores no term gaps, so it cannot judge the position in a `Join` that is below the base of its log.
- **Not fixed:** The decision is that release's, and no attempt was made. The returning node cannot tell such an admission from a correct one, so it could only refuse every snapshot after an accepted loss.
- **Test:** `tests/known-issues/earlier-leader-admits-returned-node.py`, an expected failure.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
