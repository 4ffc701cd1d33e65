# While DNS is silent, an open status page stalls the databases that its node leads

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/dns-timeouts-block-job-threads.py` shows it.

- **Class:** a fault that spreads; minor. It needs about 100 nodes.
- **Trigger:** 135 nodes with DNS names, a silent name server, and `GET /v1/cluster/status` every 2 s on one node, as the status page sends it.
- **Expected:** commits and reads of 50 keys are unaffected.
- **Actual:** once or twice in 40 s, both stall for 3.2 to 5.6 s. None fails, and `/readyz` stays 200. Why the stalls do not recur was not
  examined. Small cached requests run on the event loop, and are unaffected.
- **Cause (by reading):** the survey dials about 100 unconnected peers. Each `lookup_host` (crates/kuroshio-transport/src/connector.rs) blocks a
  thread of the runtime's blocking pool, whose 64 threads (`MAX_JOB_THREAD_COUNT`, crates/kuroshio-node/src/server.rs) also run evaluation and reads.
- **Repeats:** 2 of 2, and 1 of 1 with 99 nodes. `--control` (DNS answers) and `--no-page` pass, once each. It depends on timing.
- **Fix:** resolve names on a few threads of their own.
