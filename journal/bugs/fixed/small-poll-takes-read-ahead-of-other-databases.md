# A poller with a small `limit` took the read-ahead of all other databases on its node

- **Found by** a model-run test of the read-ahead for pollers (`025c10be`), of which it is a regression.
- **Symptom.** At an RTT of 500 ms, a stream caught up with 150 MB in 24.2 s beside another tenant's poller with `limit=10`, and in 11.7 s alone.
- **Cause.** Each page in flight reserved the size of the largest page, even one of 1 KB. Four of them are all that a default node reads ahead.
- **Fix.** A page that is read ahead reserves nothing early if the events of the previous page predict at most 96 KiB.
- **Cost.** If that prediction is wrong by over a third, the page takes a second round trip. Readers of large pages still share the budget in the order of their arrival.
- **Test.** `small_pages_in_flight_do_not_exhaust_the_budget_for_read_ahead` in the simulator's scenarios, which fails without the fix. A first form probed the budget just after a page had arrived, and so passed without it.
