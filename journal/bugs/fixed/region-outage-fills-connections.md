# Calls to a dead region cost healthy databases their connections

Found by model-run tests of the [fix for the token's share](region-outage-fills-token-share.md).

- **Symptom.** Beside 800 commits/s to a dead region over HTTP/1.1, 145 of 1,600 commits to a healthy database lost their connections. Now none does, also at 2,000/s.
- **Cause.** Each waiting call held a connection for 10 s. The client's pool grew to the node's limit, where every new connection closed an unprotected one.
- **Fix.** An unprotected connection that has replaced an unanswered call reports no free memory to the router, which then refuses its calls to silent shards.
  The pool reuses it, and stops growing.
- **Rejected.** A refusal by the number of open connections would also refuse a failover's backlog that fits.
- **Limits.** A few of the oldest waiting calls still lose their connections. So do more of them if the client reuses none.
- **Test.** `only_a_connection_that_has_ended_a_call_may_not_wait_for_silent_shards`.
