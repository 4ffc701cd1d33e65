# A gateway missed the quick restart of its ingress, and most of the requests that it held timed out

- **Found by** a model-run test: an ingress with 10,000 requests restarted within 0.3 s, and 3,281 to 8,214 of them got `timeout`.
- **Cause.** The transport reported a failure only for a peer's last connection. The new process connected before a duplicate connection to the old one was reset.
  The lost requests were then left to [the retry budget](burst-times-out-on-idle-link.md).
- **Fix.** Each side of a connection between regions sends its process id first. A new id is reported as a disconnection, unless a failure was reported before.
  A node of `3fea47d4` sends no id; the credit of the retry budget covers its restart.
- **Test.** `reports_a_restart_whose_new_process_connects_before_the_old_connection_fails` in the transport's `reconnection.rs`.
