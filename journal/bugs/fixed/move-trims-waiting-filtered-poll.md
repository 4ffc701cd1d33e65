# A move or a shutdown ended caught-up filtered subscribers with `feed_trimmed`

Found by a model-run test. For moves it was a regression of [the restart at the new home](feed-stalls-at-former-home.md).

- **Symptom.** A poll with `omit_empty` waited for longer than the feed's retention, and got 410 when the database moved or its gateway stopped. So did streams with a retention below 5 s.
- **Cause.** The position up to which the wait had ruled out selected events was only its return value, and both events drop that future. A timeout that coincided with a wake-up lost it too.
- **Fix.** `FeedReader::wait_for_event` advances the subscriber's position in place, also when it is dropped. The window keeps the position of a woken waiter until that is removed.
- **Tests.** `move_keeps_the_progress_of_a_filtered_poll` and `shutdown_keeps_the_progress_of_a_filtered_poll`.
