# After a certificate rotation, the next restart of a node stalls gateways of other regions for 8 s

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/rotation-disables-stateless-reset.py` shows it.

- **Class:** other promise (minor: no request failed).
- **Trigger:** `rotate certificates` and SIGHUP, and at any later time a rolling restart of a region. Six gateways of another region commit there.
- **Expected:** commits continue, as they do without the rotation (slowest 0.2 s).
- **Actual:** the commits of one gateway wait for 6.4 to 8.9 s, which matches the QUIC idle timeout and is close to the request timeout of 10 s.
- **Cause (by reading):** `create_endpoint` in crates/kuroshio-transport/src/wan/endpoint.rs derives quinn's reset key from the node's private key at the start.
  `Transport::set_credentials` replaces only the TLS configuration. The next process derives another key, so peers ignore its resets.
- **Repeats:** 4 of 4. The control without a rotation passes, 3 of 3.
- **Elsewhere:** `rotate authority` also replaces the keys. `Transport::shut_down` sends no `CONNECTION_CLOSE`, so a graceful stop depends on the reset too.
- **Fix:** derive the reset key from a secret that no rotation changes, such as one in the data directory, and close the connections at a graceful stop.
