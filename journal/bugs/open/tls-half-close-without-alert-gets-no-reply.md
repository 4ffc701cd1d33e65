# Over TLS, a half-close without `close_notify` still gets no reply

Found by a model-run test. `tests/known-issues/tls-half-close-without-alert-gets-no-reply.py` shows it. No fix has been tried.

- **Promise.** `docs/guides/other-languages.md`, since 77780d59: "An HTTP/1.1 client may close its sending side after a request, and still gets the reply."
- **Trigger.** An HTTPS client sends a complete request and calls `shutdown(SHUT_WR)` on the socket, without a `close_notify` alert. With the alert, TLS 1.2 and 1.3 are answered.
- **Cause (from reading).** `rustls` reports that FIN as `UnexpectedEof`, and `HalfCloseStream::poll_disconnect` propagates the error of `poll_fill_buf` instead of treating it as the end of the input.
- **Severity.** Low, and no regression. TLS requires the alert, and the client can repeat its request id. The fix is to treat that error as the end of the input.
