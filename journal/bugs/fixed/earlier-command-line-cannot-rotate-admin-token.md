# After a confirmation, the command line of `08ba9a9b` cannot rotate the admin token

Found by a model-run test. `tests/known-issues/earlier-command-line-cannot-rotate-admin-token.py` shows it. No fix has been tried.

**Severity.** Low. New in 8258bac1. It fails safely.

**Promise.** O14, and CHANGELOG.md, which upgrades the command line after the nodes.

**Trigger.** Upgrade the nodes from `08ba9a9b`, run `cluster confirm`, and rotate the admin token with the earlier command line.

**Seen.** `prepare` succeeds. `switch` fails with 401 from every node, and the old token stays valid. With `--control` (no confirmation), all steps succeed.

**Cause.** That command line writes a `spec.json` without `retired_admin_token_hashes`, so `authenticate_credential` (`crates/kuroshio-catalog/src/authentication.rs`) refuses the unlisted next token.

**Fix.** Say in CHANGELOG.md that rotations need the new command line, and let the 401 name that cause.
