# A link that fails in one direction hides the leader

**Open.** No fix was attempted.

- **Found by:** a model-run test on real processes, repeatedly and with a passing control.
- **Symptom:** If a gateway's link to a leader in its region fails in one direction only, its commits get `timeout`.
- **Cause, by reading:** `member_relay.rs` uses `last_message_us`, which the requests of the leader's node also update. It needs the time of the last reply.
- **Test:** none in this repository.
