# TypeScript's `createToken` fails on a refused connection during a rolling restart, although two other gateways run

Found by a model-run test. With one of three gateways stopped, 6 to 13 of 30 calls of `createToken` threw `ECONNREFUSED`.

**Cause.** The call had a single attempt, also if no connection existed.

**Fix.** `createToken` and `rotateToken` try each gateway once after a network error or a proxy's page. A second copy is a `conflict`, which both already resolved. The Rust SDK first finds a responsive gateway.

**Cost.** None.

**Test.** "a token request leaves a gateway that refuses its connection" in `sdk/typescript/test/isolation.test.ts`.
