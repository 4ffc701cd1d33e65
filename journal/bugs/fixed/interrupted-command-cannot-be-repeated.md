# Three commands failed when they were repeated after an interruption

- **Found by** model-run tests of the operator's tools. They were `remove`, `rotate authority prepare --permit-host` and `init`.
- **Cause.** Each took the result of its own first write for a wrong argument.
- **Fix.** `remove` also accepts a name that has a directory in `nodes/`. `prepare` accepts hosts that are already permitted. `init`
  completes a founding of the same plan that has no `cluster.json`.
- **Test.** `removal_can_be_repeated`, `interrupted_init_can_be_repeated` and
  `interrupted_or_partly_copied_step_is_not_confirmed_and_can_be_repeated` in `crates/kuroshio/tests/operations/cluster_directory.rs`.
- **Rejected.** Writing `founding.json` last: an interruption during its sync would still make the repetition fail.
