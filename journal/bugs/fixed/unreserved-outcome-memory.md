# Unsent outcomes counted toward no budget

Found by model-run tests of the guards.

**Symptom.** 200 unread lookups of an outcome of 6.4 MiB took a node of 512 MiB to 1,680 MiB.

**Cause.** Each route chose whether to reserve its reply, and only reads and feed pages did.

**Fix.** `connection/admission.rs` reserves every reply above 2 KiB that has no reservation yet, and `install_reply_body` every unary
gRPC reply. A discarded reply is `overloaded` only for a `GET`, and otherwise `unavailable`, because its request may have had an effect.
A read to which JSON escapes would add over 64 MiB is refused before it is formatted; one had taken a node to 779 MiB.

**Tests.** `unread_outcomes_count_toward_the_share_of_their_token`, `unread_outcomes_of_unary_calls_are_reserved` and
`read_with_too_many_escapes_is_refused`.
