# The TypeScript SDK fails a read for good when its node dies behind nginx

Found by a model-run test. Behind nginx, a large read failed with a final `unexpected_response` when its node was killed.

**Cause.** nginx speaks HTTP/1.0 to the node, where a close ends the body, so it delivered the truncated text as a complete 200.

**Fix.** A 200 of the type `application/json` whose body does not parse is retryable. The Rust SDK uses gRPC, whose messages have a length.

**Cost.** None.

**Test.** "a reply that a proxy has truncated is retried" in `sdk/typescript/test/retries.test.ts`.
