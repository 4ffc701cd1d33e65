# A voter that returned during its removal reported that it was ready

- **Found by** a search for the cause of one failure of `old_disk_forms_no_quorum_without_the_newest_commit`, whose message was lost. Whether this was that cause is unknown.
- **Symptom.** A partition healed after about 10 s, with fsyncs of 300 ms. All three nodes were ready, and 200 ms later a shard had two voters. The loss of
  one of those would have stopped it.
- **Cause.** The leader had proposed the removal. Until that committed, its heartbeats let the member count as caught up.
- **Fix.** A heartbeat tells a member that its removal is pending, and that member does not count as caught up.
- **Test.** `voter_that_returns_while_its_removal_is_uncommitted_is_not_ready`.
- **A second case.** The member was also ready while its first reply was in transit, and the leader could propose the removal then. A member is now not ready while
  the leader has lacked its replies for 5 s: `voter_whose_replies_are_delayed_is_not_ready_just_before_its_removal`.
- **Another candidate, by reading.** The tests took a stopped node's directory lock and released it by closing the file. A child that another test was spawning
  shared the descriptor until its `exec`, so the restarted node could find the lock held, and exit. They now unlock the file.
