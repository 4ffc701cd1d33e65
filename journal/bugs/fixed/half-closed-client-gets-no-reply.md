# A half-closed HTTP/1.1 client got no reply, although its commit took effect

- **Found by** a model-run test: 20 commits followed by `shutdown(SHUT_WR)` got no reply, and 19 or 20 took effect.
- **Cause.** By default, `hyper` ends a connection at the end of its input. That also cancels the reads and feed polls of a client that has disconnected, and both clients send the same FIN.
- **Fix.** `hyper` permits a half-close, and `connection/half_close.rs` watches the input. After its end, the gateway sends `HTTP/1.`, the start of every response, one byte at a time over 2.7 s.
  A closed socket answers with a reset, so the next byte fails and cancels the request. A batch whose response has begun sends its heartbeats instead.
  An event stream or a watch ends with the input, as before.
- **Failed attempt.** Returning the byte that was read ahead as a read of its own made `hyper` deliver large bodies byte by byte.
- **Cost.** A disconnect cancels a request 2 ms to four round trips later, and a batch that has begun up to 200 ms and a round trip later. If a client half-closes and disconnects
  only after the last probe, its request runs until its timeout or its `wait_ms`.
- **Tests.** `crates/kuroshio-gateway/tests/server/half_close.rs`.
