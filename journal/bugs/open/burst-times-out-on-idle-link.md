# Half of a burst times out while its link is idle, because lost requests are resent at only 200 per second

Found by a model-run test. `tests/known-issues/burst-times-out-on-idle-link.py` shows it. No fix has been tried.

**Kind:** hang (requests get no outcome within their deadline).

**Promise:** C37, "A burst, failover, pause or fixed-concurrency caller is delayed, and refused only if the backlog exceeds the gateway's memory"; C65, "at most 0.04% stay undelivered".

**Trigger:** plain use. A remote gateway with `memory_mib = 2400` gets 20,000 commits of 500 B at once. They need 1 s of its lossless link of 100 Mbit/s.
`--outage` shows it with an ordinary fault: an unlimited link, 20,000 commits/s, and 0.3 s without packets.

**Expected and actual:** all should commit within a few seconds. 8,113 to 13,421 get 503 `timeout` after 10 s.
From the second second on, new commits take one round trip. After the outage, 526 and 4,801 timed out. This may explain some of KN-41.

**Repeats:** 5 of 5 runs; control (the same commits over 4 s) 0 of 2. With the outage, 2 of 3.

**Cause** (read; the metrics agree): `congestion.rs` starts with a window of 16 MiB, so the link's queue drops most of the burst.
`handle_overdue_request` takes each lost request for a queued one, and `RetryBudget` permits 1,000 + 200/s: about 3,000 retransmissions by the deadline.

**Fix:** exempt a request that is known to be lost, because QUIC reported it or the relay answered a later probe without holding it. Pace those by the link's allowance.
