# A failed watch ends a Node.js process that uses `@deno/kv` 0.14.2

- **Open.** Found by `kuroshio verify`. `tests/known-issues/kv-watch-ends-client-process.py` shows it: the gateway dies, and the process exits although it catches the errors of the watch.
- **Cause.** The client's `makeUnrawWatchStream` reads in a promise that nothing awaits, so any error is an unhandled rejection.
- **Tried.** A [broken connection](../fixed/kv-watch-stays-on-failed-connection.md) now ends normally on Node.js 20. No server can prevent a refused reconnection, so the rest needs a fix in the client. With `{ raw: true }` the same program survived on Node.js 20.
