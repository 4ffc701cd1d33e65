# Filtered polls of an idle distant feed with a short `wait_ms` can take 10 s, and get 503

- **Found by** a model-run test. It is the remainder of [a fixed bug](../fixed/idle-poll-starves-at-end-confirmation.md).
- **Symptom.** With 20 pollers with `omit_empty` and `wait_ms=10` on one gateway, at an RTT of 200 ms, 18 of their 149 polls got 503.
- **Cause.** The mutex of `FeedReader::confirm_end` is not FIFO. A poll waits for it if no confirmation has both begun and ended since the start of the poll. Later polls can then overtake it until `request_timeout`.
  By the code, that can affect any poll with a `wait_ms` below two round trips, and a subscriber whose position the node's window has not reached.
- **At first not built.** A FIFO mutex passes the lock to a waiter whose future may not be polled, such as a stream on a blocked connection. Waking all waiters after each confirmation takes quadratic time while confirmations fail. Either needs a test under faults.
- **Fix.** The waiters share one future, which any of them polls, and its retryable errors. A waiter needs at most two requests.
- **Test.** `later_confirmations_do_not_overtake_a_waiter` in the simulator's `feed_relays.rs`.
