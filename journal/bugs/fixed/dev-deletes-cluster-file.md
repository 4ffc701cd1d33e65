# A refused `kuroshio dev` deleted the `cluster.json` of a deployed cluster

- **Found by** model-run tests of the operator's tools. No command could write the file again.
- **Cause.** `dev` removed the file before it validated anything, and did not tell its own directories from those of `init`.
- **Fix.** It removes the file after the validation, and refuses a cluster whose addresses it would not have chosen, which also works
  for existing directories. `cluster` commands derive a missing `cluster.json` from `founding.json`.
- **Test.** `dev_leaves_a_deployed_cluster_unchanged_and_a_command_restores_its_cluster_file` in
  `crates/kuroshio/tests/operations/cluster_directory.rs`.
