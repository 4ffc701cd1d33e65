# After a balancer lost its connections, a TypeScript call waited for 30 s

Found by model-run tests of the clients. A new client committed at once through the same URL.

**Cause.** Each attempt took another silent socket from the pool, and at three open attempts the call waited for a failure.

**Fix.** Requests to a gateway that has failed or sent nothing use new connections, on Node.js and on Deno. At the limit, the latest attempt is
replaced if it may have used an old one. Other runtimes needed [a further fix](silent-pool-stalls-bun-and-workerd.md).

**Test.** "a call gets a new connection after all idle ones have fallen silent".
