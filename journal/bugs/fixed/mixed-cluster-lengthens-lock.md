# At cluster version 7, a region's outvoted step makes a lock of 1 s last a day

Found by a model-run test.

- **Symptom.** One region of three ran the new program, and its wall clocks stepped ahead by a day. A lock got HTTP 200 and expired in 86,398 s. At version 8 the answer is 503.
- **Cause.** `Header::new` omits `DISPUTED_CLOCK_BIT` below version 8, so two disputed followers formed an undisputed quorum, even for a disputed leader.
- **Fix.** Below version 8, a leader whose own clock is disputed presumes that of every follower.
- **Cost.** Until the finalization, such a leader also refuses TTLs if both followers are right.
- **Remainder.** Below version 8, a correct leader cannot learn that both followers are disputed, because `3fea47d4` cannot parse the bit. [A later fix](followers-step-lengthens-lock-before-finalization.md) does without it.
- **Test.** `leader_with_a_disputed_clock_refuses_a_ttl_before_cluster_version_8` in the replica fails without the fix.
