# A gateway repeats a feed poll while its page is in transit, so one subscriber on a limited link never advances again

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/duplicate-results-stall-remote-feed.py` shows it.

- **Class:** crash or hang (a lasting stall without a fault; the send queue keeps growing).
- **Trigger:** 2 regions, 150 ms, no loss, `bandwidth_mbit_per_s = 20`, and the `memory_mib = 10000` of deploy/node.toml. A subscriber in the other
  region reads 800 events of 60 kB in default pages of 4 MiB, each of which needs 1.7 s of the link. It waits 1 s after an error.
- **Expected:** it reaches position 800.
- **Actual:** after one or two pages, every poll gets 503 `timeout`. In a run of 246 s the position stayed at 70, while the link
  sent 393 MB and its queue grew to 130 MB.
- **Cause:** `Router::transmit_request` (crates/kuroshio-routing/src/router/transmission.rs) derives its retransmission timeout from the size of
  the request, not of the result. The ingress suppresses a copy only while the request is pending (`relayed_addresses`), so each later copy executes
  again and queues another page. Once the backlog exceeds the 10 s timeout, each poll adds more than the link sends in that time. Results whose
  deadline has passed are still sent.
- **Repeats:** 2 of 2. `--control` (`limit=8`) reads all 800 events in 64 s without an error, exit 0. At 50 Mbit/s, 8 of 8 pages of 4 MiB arrived.
- **Elsewhere:** repeated polls of one event of 20 MB timed out from the second at 50 Mbit/s, and from the fourth at 100 Mbit/s (1 run each).
  `kuroshio backup --region OTHER` of 30 MB had written one page after 120 s, with 256 MB queued on the link (1 run).
- **Fix:** let the ingress announce a large result in a datagram, and do not repeat the request while its stream is alive. Drop a queued result at its deadline.
