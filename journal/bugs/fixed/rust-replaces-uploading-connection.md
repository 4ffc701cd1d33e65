# The Rust client aborted a slow unary upload until the total timeout

- **Found by** model-run tests of routing: `create_databases` with 65 KB failed at 128 kbit/s. No release had this regression of
  [the readiness checks](rust-balancer-pins-cut-off-node.md).
- **Cause.** The probe waited behind the upload, so the connection was replaced as silent. That aborted the attempt, and each retry.
- **Fix.** A replacement ends an attempt only once its request could have been sent at 4 KB/s, or after two thirds of `total_timeout`.
- **Rejected.** A retry beside the old attempt would share the slow link, and cause the next replacement.
- **Cost.** On a connection that is really lost, a request of 65 KB is repeated after 16 s instead of about 2 s.
- **Test.** `large_unary_upload_continues_on_a_replaced_connection`.
