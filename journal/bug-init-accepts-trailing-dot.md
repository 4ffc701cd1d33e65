# `init` accepts a host with a trailing dot, and founds a cluster that no command can reach

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/init-accepts-trailing-dot.py` shows it.

- **Class:** other broken promise; minor, because it shows before any data exists.
- **Trigger:** `host = "east-1.east.kuroshio.test."`, the form that `dig` and zone files print.
- **Expected:** `init` refuses the plan, or the cluster works.
- **Actual:** `init` exits with 0. `status`, `db create` and `cluster show` fail with `MalformedDnsIdentifier`. No command changes a host.
- **Cause:** `validate_host` (crates/kuroshio/src/founding.rs) accepts the dot, and `write_node_files` copies it into the certificate's subject
  alternative name. Only `build_subtree` strips it. By reading, `shared_hosts` has the same defect.
- **Repeats:** 3 of 3. The control (no dot) passes.
- **Fix:** strip the dot in `issue_server_certificate`, and verify each issued certificate in `init`.
