# A watch of an unreachable database hung a write to a healthy one on Node.js 26

Found by model-run tests of the [fix for silent watches](kv-watch-stays-on-failed-connection.md).

- **Cause.** A healthy node sent a GOAWAY for one database's outage, and the other watches kept that connection open. Node.js held a queued call until they ended.
- **Fix.** Only a node without a ready replica retires the connection, and all of its watches end.
- **Not affected.** The GOAWAY at 16,000 streams cannot end the watches, which would fill the next connection. Node.js 26 does not get it,
  because it opens a connection for every 100 watches. 16,500 watches, started singly, in groups of 70 or at once, caused no GOAWAY and no pending call.
- **Test.** `watch_ends_with_its_connection_only_on_a_cut_off_node`.
