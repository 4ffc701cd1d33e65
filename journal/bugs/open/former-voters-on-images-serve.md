# Former voters on machine images serve their old state

- **Found by:** reading the code, as the limit of [an earlier fix](../fixed/images-of-drained-nodes-commit.md).
- **Symptom:** All former voters of a shard start on images from before their successors joined, and no later node connects within 2 s. They elect a leader, and serve. About 6 s after a later node connects,
  they refuse requests, or `status` reports the loss.
- **Cause:** The images know no later node. Their disks and packets equal those of the cluster as it was then, after a power loss, and that cluster must resume.
- **Not fixed:** A longer wait delays every such restart, and a partition outlasts any wait. Only an authority outside the cluster, which each start must reach, could tell the two runs apart.
- **Test:** `drained_nodes_on_images_do_not_resume_while_their_successors_are_unreachable`, an expected failure.
