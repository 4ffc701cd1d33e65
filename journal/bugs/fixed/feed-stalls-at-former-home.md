# A long poll waited for its whole `wait_ms` if a move's former home stopped

- **Found by** a model-run test: with the former home paused after a move, a poll of 20 s got the next event after 19 s, one of 900 ms got `timeout`, and a stream was 4 s late.
- **Cause.** A shared feed polls the shard of its `FeedId`, and only an answer of that shard forwards it. [The earlier fix](long-poll-confirms-at-former-home.md) restarted two of a long poll's own fetches, and no other wait.
- **Fix.** The whole read of a page restarts when the node's copy of the catalog names another shard, for every poll, stream and watch. The subscriber then joins the feed of the new
  home, and the old one ends without readers. The catalog's copy wakes the subscribers of that database, so the timer of 500 ms is gone.
- **Cost.** 16 bytes per name in the catalog's copy, and a channel for each database that has had a subscriber. A page that is in transit at the end of a move is fetched again.
- **Test.** `waiting_polls_deliver_the_next_event_although_the_former_home_has_stopped` in `crates/kuroshio/tests/moves.rs`.
