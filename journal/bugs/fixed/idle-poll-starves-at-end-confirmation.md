# Long polls of an idle distant feed took up to 10 s beside filtered polls with a short `wait_ms`

- **Found by** a model-run test. `3fea47d4` has the bug too.
- **Symptom.** At an RTT of 200 ms, beside 20 pollers with `omit_empty` and `wait_ms=10`, 30 to 48% of the polls with `wait_ms=1000` ended over 1 s late, some with 503.
- **Cause.** An empty page needs a confirmation of the feed's end that began after the poll. The latest one was stored under a mutex that is held for a round trip and is not FIFO.
  Short polls kept starting confirmations, and overtook the polls that the stored one already satisfied.
- **Fix.** A poll reads the stored confirmation before it waits for the mutex. The condition for using it is unchanged. None of 376 such polls was then over 13 ms late.
- **Remainder.** [A poll that needs a new confirmation can still be overtaken](short-polls-starve-at-end-confirmation.md).
- **Test.** `confirmed_end_is_returned_while_a_later_confirmation_runs` in the simulator's `feed_relays.rs`, which fails without the fix.
