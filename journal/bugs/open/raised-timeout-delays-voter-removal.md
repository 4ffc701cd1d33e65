# Brief pauses before a leader's death delay its removal, so a later restart stops the shard until an operator acts

Found by a model-run test. `tests/known-issues/raised-timeout-delays-voter-removal.py` shows it. No fix has been tried.

**Kind:** hang.

**Promise:** C25, "If a second replica crashes 5 s or more after a node died ... the shard resumes when the second has restarted". C26, "A graceful restart is safe at any time after a death".

**Trigger:** the leader of a region-survivable shard (RTT 150 ms) pauses four times, for 0.4 to 3.2 s, and dies. A second voter crashes 5.5 s later, or gets SIGTERM at once (`--graceful`), and restarts. A combination of ordinary faults. The known issue after a saturation names only a slower failover.

**Expected and actual:** commits resume. Actually none succeeds in 45 s: the shard "is recovering and waits for" the dead node. Three pauses already delayed the removal to 5.6 and 7.4 s.

**Repeats:** 4 of 4, and 2 of 2 with `--graceful`; control 0 of 5.

**Cause** (read): each pause doubles `FailureDetector::timeout_us` (`failure_detector.rs`), up to 9.6 s here. `Replica::reset_election_timer` uses it even after the transport has reported the leader's connection as stalled: `handle_peer_disconnected` suspects only local leaders. Only a new leader removes the dead voter, so that happens after the promised 5 s, and after `HANDOVER_TIMEOUT` (8 s, `shutdown.rs`).

**Fix:** campaign once a remote leader's connection has stalled for `stalled_member_timeout_us`, whatever the adaptive timeout. A stopping voter should use the configured timeout. In general, cap every adaptive timeout that precedes a removal below the promised bounds.
