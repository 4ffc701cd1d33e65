# A new machine beside an old image of a whole machine lost commits

- **Found by** a model-run comparison of the runbook, which called a start with an empty disk always safe, with the replication's limits.
- **Cause.** Of two voters, one returned to an image and the other started without data and watermarks. That state equals the one after a power loss and one empty disk, which resumed unaided.
- **Fix.** A survivor that has restarted [waits for the operator](../../decisions/remote-watermarks.md#who-waits), and then checks the remote watermarks.
- **Tests.** `new_machine_beside_an_image_of_a_whole_machine_waits`, `restarted_survivor_beside_a_new_machine_waits_for_the_operator`.
- **Cost.** The harmless case needs `force-recovery --confirm-current-disks` too.
