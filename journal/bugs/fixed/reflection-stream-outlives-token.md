# A gRPC reflection stream kept answering after its token was revoked

**Found by** a model-run test of access control.

**Symptom.** The stream answered a new request 20 s after the 200 of the revocation.

**Cause.** Only the head of the call was authenticated.

**Fix.** The stream checks its session and the token lease before each frame and every 5 s.
The first page of an event stream, and the last of a poll during a shutdown, had skipped the lease. Every page now passes `deliver_page`, which requires it.

**Test.** `revocation_ends_a_reflection_stream` in `crates/kuroshio-gateway/tests/server/tokens.rs`, and `first_page_of_a_stream_that_arrives_after_the_token_lease_has_expired_is_withheld` in `revocation.rs`.
