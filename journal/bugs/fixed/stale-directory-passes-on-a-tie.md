# An earlier copy of the cluster directory was accepted if half of the nodes had missed the rotation

- **Found by** model-run tests of [the earlier fix](stale-directory-revives-retired-secrets.md).
- **Cause.** A tie passed.
- **Fix.** If any node has other secrets, more nodes must have those of the directory.
- **Test.** `earlier_copy_of_the_directory_is_refused_if_half_of_the_nodes_missed_the_rotation`.
