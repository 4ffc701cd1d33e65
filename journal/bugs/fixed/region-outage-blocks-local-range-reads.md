# An outage of one region makes a TypeScript client's range reads fail in healthy databases

Found by a model-run test. While a region with 2,000 databases was down, reads of 100 entries from a local database waited for up to 30 s, and then failed.

**Cause.** `ConnectionLimiter` limited each database alone, and a call kept its share until its deadline. So 512 stalled databases took everything.

**Fix.** All stalled calls share one pool, which gets at most half of the connections. One that does not fit closes its attempts, and waits until there is room or its database answers. While any call is stalled, only databases that have answered since have their own pool. Releasing the share only during backoffs would not help: the attempts of a stalled call stay open.

**Cost.** If more than about 85 different databases of the failed region get their first large call per second, a healthy database that has answered nothing since the outage began waits among them. Any answer, also to a small call, ends that. The Rust SDK has no such limit.

**Test.** "large calls/s to a failed region leave connections to others" in `sdk/typescript/test/isolation.test.ts`.
