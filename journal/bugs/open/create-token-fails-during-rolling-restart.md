# TypeScript's `createToken` fails on a refused connection during a rolling restart, although two other gateways run

Found by a model-run test. `tests/known-issues/create-token-fails-during-rolling-restart.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** O13, "a rolling restart gives no client an error"; the runbook: "An SDK with several gateways notices nothing".

**Trigger:** plain use. One of three gateways is between its graceful stop and its start, and a client that has not called it since then creates a token. That is the usual state of an administrative client.

**Expected and actual:** all 30 calls should succeed. 6 to 13 throw `connect ECONNREFUSED`, although nothing was sent. The command line, which uses the Rust SDK, had no error in 404 calls during 12 restarts.

**Repeats:** 3 of 3; control, without a stop, 0 of 2.

**Cause:** `Client.createToken` (sdk/typescript/src/client.ts) sets `isSingleAttempt`, and `Call.handleResult` (call.ts) then ends the call at any failure, also one before the connection exists. The Rust SDK first finds a responsive gateway (`call_unary_once`). The manual's "never retried" is about a request that may have arrived.

**Fix:** retry `createToken` like any other call. It already sends a random `id`, so a second copy is a `conflict`, which it resolves by a rotation. At least change the gateway after a failure to connect, also for `rotateToken`.
