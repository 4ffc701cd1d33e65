# A shard waits for an operator if one of its two voters restarts while the other returns with an empty disk

Found by a model-run audit of the tests. `tests/known-issues/restart-beside-empty-disk-stops-shard.py` shows it. 08ba9a9b resumed unaided.

- **Cause.** The survivor cannot tell a restart from a return to an image of its whole machine. The wait is the cost of the [fix of that loss](../fixed/new-machine-beside-machine-image.md).
- **Seen.** No strong read succeeds within 40 s, although the survivor has every commit. With both disks, the shard resumes.
- **No safe fix is known with three replicas.** Only the survivor and the erased disk had the latest commits, and an image has watermarks that match it. The remote watermark lags by 2 s, and the
  removed third node has older commits, so each can refuse an image and neither can prove a disk current. `new_machine_beside_an_image_of_a_whole_machine_waits` has the state that must not resume.
  The remaining option is the redesign of the other [restart limits](../../decisions/restart-limits.md).
