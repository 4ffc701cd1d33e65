# A change of the leader restarted the timeout of a silent member

- **Found by** model-run tests of replication.
- **Symptom.** A follower was paused shortly before the controller returned a leadership. A crash of the third node 14 s later stopped that shard.
- **Cause.** A new leader counted every silence from its last message of the previous leader.
- **Fix.** Heartbeats list the silent members with their durations. That also covers an election, which a refusal of transfers would not.
- **Test.** `leader_changes_do_not_delay_the_removal_of_a_silent_member`.
