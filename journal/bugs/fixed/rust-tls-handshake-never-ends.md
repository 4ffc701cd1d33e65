# The Rust SDK waited for ever in a TLS handshake

- **Found by** model-run tests of the clients. A node hung, and its machine was then reset without a FIN or RST. The client never used
  that URL again.
- **Cause.** The kernel of the hung node had acknowledged the ClientHello. tonic's `connect_timeout` covers only TCP, and every later
  call waited behind the pending handshake.
- **Fix.** The handshake has `connect_timeout` too.
- **Test.** `unanswered_tls_handshake_is_followed_by_a_new_connection` in `crates/kuroshio-client/tests/sdk/connection.rs`.
