# Incomplete request heads took a node beyond `memory_mib`

Found by model-run tests of the gateway's memory reservations.

**Symptom.** 940 HTTP/2 connections without a token each sent a header block that never ended. A node of 512 MiB reached 741.

**Cause.** A head was reserved only once it was complete. Until then, `h2` holds its decoded fields and up to six frames.

**Fix.** A connection that waits for the remainder of a head above 8 KiB, or for a CONTINUATION frame, reserves it, or closes
(`connection/incomplete_head.rs`). It counts toward the sender of the connection's previous request.

**Rejected.** If connections waited for the memory, an ordinary client would wait behind all that never end their heads.

**Cost.** While clients without a token fill their budget, a new connection closes if its first head exceeds 8 KiB and arrives with a pause.

**Tests.** `large_head_is_reserved_until_it_is_complete`, `incomplete_heads_beyond_the_budget_are_closed_and_exclude_no_other_client`.
