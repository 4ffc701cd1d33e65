# A shard waits for an operator if one of its two voters restarts while the other returns with an empty disk

Found by a model-run audit of the tests. `tests/known-issues/restart-beside-empty-disk-stops-shard.py` shows it. 08ba9a9b resumed unaided.

- **Cause.** The survivor cannot tell a restart from a return to an image of its whole machine. The wait is the cost of the [fix of that loss](../fixed/new-machine-beside-machine-image.md).
- **Seen.** No strong read succeeds within 40 s, although the survivor has every commit. With both disks, the shard resumes.
- **Possible fixes.** Those of the other [restart limits](../../decisions/restart-limits.md), or a setting that trusts a disk with current watermarks. None has been tried.
