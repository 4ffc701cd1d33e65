# A gateway misses the quick restart of its ingress, and most of the requests that it held time out

Found by a model-run test. `tests/known-issues/quick-restart-hides-lost-requests.py` shows it. No fix has been tried.

**Kind:** hang (requests get no outcome within their deadline; none applied twice).

**Promise:** C37, a failover "is delayed, and refused only if the backlog exceeds the gateway's memory"; routing.md, a peer has failed when "its connection between regions is lost".

**Trigger:** a rare combination in the brief's second scenario. A leader, which is also a remote gateway's ingress, dies with 10,000 speculated bundles and restarts within about 0.3 s.
The link was opened under 8 s earlier, as in a crash loop.

**Expected and actual:** the shard commits again within 0.05 s, so all should commit. 3,281 to 8,214 get 503 `timeout` after 10 s.

**Repeats:** 4 of 5 runs, in about every fourth trial; control (restart after 1.5 s) 0 of 20 trials.

**Cause** (read; the gateway logs no failed connection and retransmits only about 3,000): `context.rs`, `remove_connection`, reports a failure only for a peer's last connection.
After a simultaneous open, a duplicate remains for 8 s. The new process connects before that one is reset, so `handle_disconnect` never runs.
It answers probes in time, and the router leaves the lost requests to the retry budget (see `burst-times-out-on-idle-link`).

**Fix:** exchange the process id between regions, as TCP connections do, and report a disconnection whenever it changes.
