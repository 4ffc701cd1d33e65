# `force-recovery` loses commits without an error if the survivor runs on an old image of its whole machine, watermarks included

**Open.** Found by model-run tests. It remains after the fix named below. `tests/known-issues/machine-image-passes-override.py` shows it.

- **Cause:** only the absent node knows the later commits, so nothing shows the age of the image. `--confirm-current-disks` is the operator's statement that this is not so.
- **Why no fix exists:** take the image while both voters are stopped. In one run they stay stopped, and in the other they run, commit and stop before the image returns.
  All reachable disks, packets and clocks are then equal. The override must resume the first run, and so resumes the second.
- **Fixed part:** every override now skips terms, so the lost versionstamps are not issued again (`waiver_skips_terms_but_no_sequence_numbers`).
- [An old data directory](../fixed/kb3-forced-recovery.md) is refused. [The design](../../decisions/watermarks.md) names the other limits of watermarks.
