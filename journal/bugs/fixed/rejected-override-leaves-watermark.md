# A rejected override left a remote watermark that stopped the next restart

Found by a model-run test of the fixes of overrides and restarts.

- **Symptom:** After a quorum had rejected an override, a graceful restart of its region left its shards without a leader: "this node's disk lacks commits of it".
- **Cause:** The sole voter wrote its position, with a term above 2^32, to the other region. The quorum's lower term never replaced it.
- **Fix:** A leader that lacks a second voter reports no position for the remote watermarks. It has confirmed nothing that they could protect.
- **Test:** `sole_voter_of_an_override_has_no_position_for_the_remote_watermarks`.
