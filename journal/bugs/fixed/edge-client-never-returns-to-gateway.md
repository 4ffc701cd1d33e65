# In workerd, a client stops using a gateway for good after its restart

Found by a model-run test. After a rolling restart, a client in workerd sent 310, 309 and 0 commits to its three gateways.

**Cause.** Only a readiness probe cleared a suspicion. It needed a new TLS connection, and workerd cancelled it when the incoming request ended.

**Fix.** In an edge runtime, a suspected gateway gets a real call after 1 s, and then at intervals that double up to 8 s.

**Cost.** While that gateway is silent, each such call loses about 300 ms.

**Test.** "on workerd, calls return to a failed gateway although no probe ends" in `sdk/typescript/test/runtimes.test.ts`.
