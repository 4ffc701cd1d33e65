# A shard waits for an operator if one of its two voters restarts while the other returns with an empty disk

Found by a model-run audit of the tests. `tests/known-issues/restart-beside-empty-disk-stops-shard.py` shows it. 08ba9a9b resumed unaided.

- **Cause.** The survivor cannot tell a restart from a return to an image of its whole machine. The wait is the cost of the [fix of that loss](../fixed/new-machine-beside-machine-image.md).
- **Seen.** No strong read succeeds within 40 s, although the survivor has every commit. With both disks, the shard resumes.
- **No safe fix is known with three replicas.** Only the survivor and the erased disk had the latest commits, and an image has watermarks that match it. The remote watermark lags by 2 s, and the
  removed third node has older commits, so each can refuse an image and neither can prove a disk current. `new_machine_beside_an_image_of_a_whole_machine_waits` has the state that must not resume.
  The remaining option is the redesign of the other [restart limits](../../decisions/restart-limits.md).

## Review

A second model-run reading checked this against `recovery/survivor.rs` and `recovery/evidence.rs`. **The argument holds,** as a choice between two promises. An image beside an empty disk is two damaged voters of two,
which the fault model does not cover, so an unaided resume would break no stated promise, while the wait breaks one. But it would lose acknowledged commits without a report, which is worse.

| Further option | Why not |
|---|---|
| A record in memory that shows that only the process has restarted | A former machine [keeps it](../fixed/unconsumed-stop-records-fork.md) |
| Resume if a graceful stop has written its last position to the remote watermark | An image from that stop matches it, until the next run's term has reached the watermark. Each start would have to wait for that write, and control shards would wait for each other |
| With two voters, acknowledge a commit only once a third node has stored its position | This is the redesign with witnesses. The script's cluster has no third node that runs, so it would refuse its commits |
