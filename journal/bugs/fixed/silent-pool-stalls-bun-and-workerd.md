# With `fetch`, calls failed after a balancer had lost its idle connections

Found by model-run tests of the clients. With 8 idle connections, calls on Bun and workerd were `unknown` after 30 s. On Deno each took 2 s.

**Cause.** An attempt counted as having a new connection even where `fetch` cannot bypass its pool, and such an attempt was never replaced.
Nothing removed the lost connections from the pool.

**Fix.** The SDK estimates the idle connections of each URL. After silence it closes them with aborted `/readyz` requests. An attempt that may
have an old connection is replaced after one attempt timeout, and any other after three, because a balancer may have passed it to a paused node.
A first version also sent those requests after error pages, for which the connections are not the cause.

**Cost.** A call to an unavailable database through an otherwise idle gateway is sent again every 6 s.

**Tests.** "calls leave lost idle connections" in each runtime, and "a call continues if a balancer passes its first three attempts to a paused node".
