# After several failovers, a long poll overran `wait_ms` and ended as `timeout`

- **Found by** model-run tests of the core.
- **Cause.** Each retransmission carried the whole `wait_ms`, under the first deadline.
- **Fix.** The router sends the remaining time, also after a move.
- **Test.** `redirected_poll_waits_only_for_the_rest_of_its_time`.
