# `restore --keep-tokens` ended the streams of a valid token

Found by model-run tests of access control. A stream on another database of the token ended with `unauthenticated`.

**Cause.** The node hid the token after every write of its record, until its copy had the change.

**Fix.** It does so only if the secret has changed.

**Tests.** `token_stays_valid_while_a_restore_rebinds_it`.
