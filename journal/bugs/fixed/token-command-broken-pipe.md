# A token command succeeded when its output was a broken pipe

Found by model-run tests of the operator's procedures, by reading.

**Cause.** Data commands treat a broken pipe as success, for readers such as `head`. That hid an unconfirmed revocation, and the loss of a new secret.

**Fix.** `token create`, `rotate`, `revoke` and `confirm` now fail in that case.

**Test.** `token_commands_fail_if_their_output_is_a_broken_pipe`.
