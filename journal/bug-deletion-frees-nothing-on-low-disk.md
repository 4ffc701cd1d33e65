# On a nearly full disk, deleting a quarter of the data returns no space

- **Open.** Found by model-run tests of the [check for space](bug-deletion-fills-low-disk.md), whose cost it is.
  `tests/known-issues/deletion-frees-nothing-on-low-disk.py` shows it.
- **Cause.** With 70 MiB free, the live records of no history segment fit in `compute_max_copy_bytes`.
- **Not tried.** Rewrite a segment in parts.
