# Half of a burst timed out while its link was idle

- **Found by** a model-run test: of 20,000 commits that need 1 s of a link, 8,113 to 13,421 got `timeout`. An outage of 0.3 s under load had the same effect.
- **Cause.** The link's queue dropped most of the burst. The router takes an unanswered request for a queued one, and its budget permitted about 3,000 retransmissions by the deadline.
- **Fix.** The transport [retransmits the messages of lost datagrams](medium-message-never-crosses-limited-link.md), in both directions and under congestion control.
  It cannot repair what a send queue has dropped, a restarted relay has lost, or a peer of `3fea47d4` has missed. For those, each retransmission that a relay answers promptly earns
  two more. The relay's `hold_us` shows that it did not have the original, and a second result cancels the credit, so a queue earns nothing.
- **Rejected.** Exempting all requests after QUIC has reported a loss. At 1% loss that is always, and it shows nothing about lost results.
- **Side effect.** The retransmissions lengthen the first seconds of a lasting overload of a slow link, so the region's window limited it more often. That window refused about a third of the commits of a
  light database, whose requests waited over 30 ms for the next batch of credits; `a94ce624` did so in 1 of 8 runs. A light flow now waits while fewer than 8 flows do
  (`low_load_database_waits_for_the_region_window_that_a_high_load_database_fills`).
- **Limit.** Requests that go directly to a replica have no `hold_us`, and earn no credit.
- **Result.** The burst takes 1.5 s at 100 Mbit/s, and 5.7 s at 20 Mbit/s (one run each).
- **Tests.** `burst_of_small_messages_crosses_a_link_whose_queue_is_smaller` in the transport, `lost_burst_is_retransmitted_once_and_a_queued_one_only_within_the_budget` in the router,
  and the two `burst_` scenarios in the simulator's `limited_links.rs`. Half of the simulator's `CappedLink` faults now have a queue of 20 ms.
