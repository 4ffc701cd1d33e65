# While DNS fails, a region does not resume after a partition of 5 s

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/dns-outage-prevents-reconnection.py` shows it.

- **Class:** unavailability although all nodes run and reach each other. It needs two faults; no data is lost.
- **Trigger:** the plan has DNS names, the name server answers SERVFAIL, and the machines are cut off from each other for 5 s. No address changes.
- **Expected:** the shards resume when the partition ends.
- **Actual:** a strong read is still 503 `unavailable` 25 s later, when the script ends.
- **Cause:** connections end after 3 s of silence, and `connect_to_host` (crates/kuroshio-transport/src/connector.rs) keeps no earlier address.
- **Repeats:** 3 of 3. The control (the same partition, DNS answers) passes, 2 of 2.
- **Fix:** that of `dns-outage-blocks-large-messages`.
