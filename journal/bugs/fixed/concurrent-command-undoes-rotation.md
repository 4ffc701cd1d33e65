# A concurrent `cluster` command undid a rotation

- **Found by** model-run tests of the operator's tools. `add-node` beside `rotate admin-token finish` made the retired token valid
  again.
- **Cause.** Each command read `founding.json` without a lock, and wrote all of it back after its request.
- **Fix.** `init`, `dev` and every `cluster` command but `show` lock `cluster.lock` from their read to their last write. `drain` and
  `retire-region` release it before they wait.
- **Test.** `concurrent_commands_both_take_effect` in `crates/kuroshio/tests/operations/cluster_directory.rs`.
