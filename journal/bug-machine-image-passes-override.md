# `force-recovery` loses commits without an error if the survivor runs on an old image of its whole machine, watermarks included

**Open.** Found by model-run tests. It remains after the fix named below. `tests/known-issues/machine-image-passes-override.py` shows it.

- **Cause:** only the absent node knows the later commits, so nothing shows the age of the image. `--confirm-current-disks` is the operator's statement that this is not so.
- [An old data directory](bug-kb3-forced-recovery.md) is refused. [The design](watermarks.md) names the other limits of watermarks.
