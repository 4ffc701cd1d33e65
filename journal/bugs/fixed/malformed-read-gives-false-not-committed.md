# A malformed retry of a committed bundle was `not_committed`

Found by a model-run test of the protocols.

**Effect.** A retry with `NaN`, Latin-1 or a second field in its `read` got a final answer, although its bundle had committed. So did an unknown field, check, patch
operation or score mode, which a gateway of a later version may commit. `kuroshio commit` exited with 3.

**Cause.** A parse error was final unless the code marked it, and only the errors inside `read` and an unknown `op` were marked.

**Fix.** The JSON reader and the Protobuf decoder mark all their errors of syntax, names and types, on every route. What stays final is a violated constant: a limit, an invalid
tuple or JSON value, or an invalid id of a commit. `kuroshio commit` exits with 1 for malformed input. For gateways of earlier releases, both SDKs again report an invalid
retry as `unknown` while another attempt may take effect. `80d1c46c` had removed that guard from the Rust SDK, and it now covers UUIDv7s too.

**Rejected.** Making every error of a bundle `unknown`: `transact` needs a final answer for an oversized write, so that the other calls of its commit can continue.

**Cost.** A misspelt field is `unknown` with `retryable: false`. The HTTP code and the reason are unchanged.

**Tests.** `finality.rs` of the gateway, `invalid_retry_is_final_only_if_no_other_attempt_can_take_effect`, its TypeScript twin in `retries.test.ts`, and `cli/daily.rs`.
Five existing assertions expected a final answer for a missing, unknown or `null` field, and now expect the other.
