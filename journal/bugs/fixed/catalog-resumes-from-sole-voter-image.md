# The catalog resumed from an image of a whole machine from when that was its only voter

- **Effect.** While the later voters were unreachable, the node led alone and without the later commits.
- **Cause.** The image names no other node, and its configuration and certificates are as old as its data. Its start equals the restart of a cluster of one node, which must resume.
- **Fix.** A cluster of one node cannot grow. Its databases reach a larger cluster by a backup.
- **Test.** `cluster_of_one_node_does_not_grow`.
- **Limit.** Images of a cluster that grew under an earlier release still resume.
