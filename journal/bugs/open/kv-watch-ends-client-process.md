# A failed watch ends a Node.js process that uses `@deno/kv` 0.14.2

- **Open.** Found by `kuroshio verify`. `tests/known-issues/kv-watch-ends-client-process.py` shows it: the gateway dies, and the process exits although it catches the errors of the watch.
- **Cause.** The client's `makeUnrawWatchStream` reads in a promise that nothing awaits, so any error is an unhandled rejection.
- **Tried.** A [broken connection](../fixed/kv-watch-stays-on-failed-connection.md) now ends normally on Node.js 20. No server can prevent a refused reconnection, so the rest needs a fix in the client. With `{ raw: true }` the same program survived on Node.js 20.

## A watch that stayed silent

In one of five recorded runs with moves and faults, a `raw` watch had not delivered the final state after 106 s. The record was not kept, so its cause is inferred.

- **Test, model-run, once, on `a86b05b0`.** 24 such watches of four keys ran on 6 nodes for 200 s, through 116 requests for moves, 38 kills, 33 graceful restarts and 45 pauses. A wrapper of `fetch` showed which watches had an open response. The writers stopped 58 times.
- **No node left a watch silent.** In all 1,083 checks of an open response, the watch had the final state within 60 ms.
- **The client did.** In 300 checks, a watch without an open response was outdated. At the end 7 were, of which the last caught up after 39 s. No rejection was unhandled, so this is not the crash above.
- **Cause.** After each end of a stream, `watch_` in `remote.js` sleeps for a random part of 2^attempt seconds, at most 60, and reports nothing. Only a stream that lasted a minute resets `attempt`. The node that ends the stream is gone, so it cannot prevent that. The guide now states the delay.
