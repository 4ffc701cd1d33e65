# A voter that returned during its removal reported that it was ready

- **Found by** a search for the cause of one failure of `old_disk_forms_no_quorum_without_the_newest_commit`, whose message was lost. Whether this was that cause is unknown.
- **Symptom.** A partition healed after about 10 s, with fsyncs of 300 ms. All three nodes were ready, and 200 ms later a shard had two voters. The loss of
  one of those would have stopped it.
- **Cause.** The leader had proposed the removal. Until that committed, its heartbeats let the member count as caught up.
- **Fix.** A heartbeat tells a member that its removal is pending, and that member does not count as caught up.
- **Test.** `voter_that_returns_while_its_removal_is_uncommitted_is_not_ready`.
- **Limit.** If the leader proposes the removal while the member's first reply is in transit, the member is ready until the next heartbeat.
