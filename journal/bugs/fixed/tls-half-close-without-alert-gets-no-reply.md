# Over TLS, a half-close without `close_notify` got no reply

- **Found by** a model-run test of the fix for half-closed clients.
- **Symptom.** An HTTPS client sent a complete request and called `shutdown(SHUT_WR)` without the alert. It got no reply, although its commit could apply.
- **Cause.** `rustls` reports that FIN as `UnexpectedEof`, which `HalfCloseStream` passed on as a failure of the connection.
- **Fix.** Each of its reads treats that error as the end of the input. A request has a length or a last chunk, so a truncated one is still refused.
- **Test.** `half_close_without_a_tls_alert_gets_its_replies`, which failed before the fix.
