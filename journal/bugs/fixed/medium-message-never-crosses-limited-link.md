# A message of up to 128 KiB never crossed a link whose queue was smaller than the message

- **Found by** a model-run test: on an idle link of 8 Mbit/s, a commit or read of 110 kB got only `timeout`, on every retry. Log entries stalled in the same way.
- **Cause.** The datagrams of a message leave at about 1 Gbit/s, so the queue dropped the same tail of every transmission, with its parity. Each retry was a new burst.
  Only messages above 128 KiB had a fallback to a stream.
- **Fix.** The sender retains its units. After a lost packet it asks the receiver which ones are missing, and sends their messages on a stream, whatever their size and priority.
  The receiver abandons those units before it answers, so no message arrives twice. The exchange uses a bidirectional stream, which a peer of protocol version 7 does not permit.
- **Rejected.** Sending all fragmented messages on streams after a heavy loss. One outage of 40 ms is a heavy loss, and every lost packet of the next 30 s would cost a round trip.
- **Costs.** Sent messages stay in memory for about two round trips, and at most 3 s. They get what the send queues leave of their share, and at least half of it.
  A busy link carries one query and one report per round trip. The 110 kB take 0.9 s. A link to a node of `3fea47d4` keeps the bug until that node is upgraded.
  `echo_benchmark --regions 2 --rate 20000 --warm-up-s 5 --duration-s 10 --loss-percent 1`, three runs each on an idle 32-core EPYC: CPU per request went from 55 to 61 µs to 60 to 64 µs,
  the p99 excess stayed at 3 ms, and the unanswered requests fell from 0.006 to 0.018% to none.
- **Tests.** `message_of_any_priority_crosses_a_link_whose_queue_is_smaller` in the transport's `delivery.rs`, and `each_message_is_delivered_or_retransmitted_but_not_both`.
