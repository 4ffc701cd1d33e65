# In workerd, a client stops using a gateway for good after its restart

Found by a model-run test. `tests/known-issues/edge-client-never-returns-to-gateway.mjs` shows it. No fix has been tried.

**Severity:** broken promise on plain use at the edge, with no wrong answer. Each rolling restart leaves a long-lived client with fewer gateways.

**Promise:** retries.md: a failed gateway "is avoided until it answers again", and "calls rotate" over the gateways (T6, T10).

**Trigger:** one global client in workerd, default TLS, a round trip of 10 ms to the gateways, and a graceful rolling restart. Each incoming request awaits one commit.

**Seen:** commits per gateway are 22, 23, 22 before, and 310, 309, 0 in 20 s after all nodes are ready again, although the SDK started 20 probes. If each request stays alive for 200 ms more (the control), they are 298, 297, 298.
With `DELAY_MS=0` the gateway recovers too.

**Cause (read):** `GatewayPool.probeGateway` (`sdk/typescript/src/gateways.ts`) starts `/readyz` without awaiting it. The probe needs a new TLS connection, and the call beside it takes one round trip on a pooled one.
So the incoming request ends first, and workerd cancels the probe each time. `isSuspected` is otherwise cleared only by a retry that happens to reach the gateway.
While all others are suspected, `Dispatcher.#handleSilence` also disables the failover after 300 ms.

**Suggested fix:** without `HAS_SHARED_IO`, let a suspicion expire, with a doubling interval, so that a real call tests the gateway. Or let the call that starts a probe wait for it briefly.

**Repeats:** 2 of 2 runs of `3fea47d4`; the control passed 2 of 2.
