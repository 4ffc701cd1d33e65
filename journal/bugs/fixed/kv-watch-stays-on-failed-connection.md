# Deno KV watches did not leave a failed node or a full connection

Found by model-run tests of the clients and the gateway.

| Symptom | Cause | Fix |
|---|---|---|
| A watch on a cut-off node was silent for the whole partition | Keep-alives continued while the feed failed | If the [node itself](remote-watch-blocks-local-calls.md) is cut off, the watch ends after 10 s of failures, with a GOAWAY or `Connection: close`. Behind a TCP balancer, both clients had the new value about 20 s after the cut |
| After 16,384 watches, no further call of a Deno process returned | They took every stream of its connection | A GOAWAY at 16,000 |
| A broken watch connection ended a Node.js process | `@deno/kv` does not handle the error of the body | With `Connection: close`, Node.js 20 reports an ordinary end, after which the client watches again |

**What remains.** Node.js 26 still reports an error. A body without the chunked encoding fixed that, but `hyper` sends one only under the
status line of HTTP/1.0, which broke a client that expected HTTP/1.1.

**Cost.** If no node answers for about 3 minutes, or none accepts a connection, `@deno/kv` gives up with an unhandled rejection. On a cut-off node it used to wait.

**Tests.** `watch_ends_with_its_connection_only_on_a_cut_off_node` and `client_leaves_a_connection_before_its_watches_take_every_stream`.
