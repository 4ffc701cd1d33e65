# `cluster confirm` succeeded after an interrupted rotation

- **Found by** model-run tests of the operator's tools. All nodes still accepted the old admin token. A copy without `gateway.crt` was
  confirmed too.
- **Cause.** `confirm` compared each node with the files in `nodes/NAME`, which the interrupted command had not written. The digest
  omitted the certificate for clients.
- **Fix.** The expected secrets come from `founding.json`, and the digest has the certificate for clients. That alone would miss an
  interrupted `rotate certificates`, which changes no secret, so `founding.json` also records that files are unwritten until the last
  one is.
- **Test.** `interrupted_or_partly_copied_step_is_not_confirmed_and_can_be_repeated` in
  `crates/kuroshio/tests/operations/cluster_directory.rs`.
