# An oversized gRPC retry got the final error `invalid`

Found by a model-run test of the protocols.

**Effect.** A retry of a committed bundle in a message above 8 MiB, through a long `read` or spelling, was told that no copy can commit.

**Cause.** `admit_call` passed on the error of the body's size. HTTP converted it.

**Fix.** It is `unknown`, as are [the errors of decoding](malformed-read-gives-false-not-committed.md) and the Rust SDK's own refusal of an oversized commit message.

**Test.** `oversized_grpc_retry_is_not_final`.
