# Behind an HTTP/2 proxy, a Rust client stayed on a removed or partly cut-off node

- **Found by** model-run tests of routing. Each commit was `Unknown` after 30 s, while a new client committed at once.
- **Cause.** The proxy passes `/readyz` to a healthy node, so only the stream can report an unready one. Only heartbeats had
  `is_unready`, and a node that refuses or answers calls sends none.
- **Fix.** Every batch has the flag.
- **Test.** `batch_with_replies_reports_an_unready_node`.
