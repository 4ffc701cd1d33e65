# The TypeScript SDK retries an unbatched call for 30 s in an overload

Found by a model-run test. In an overload, lone calls in workerd and large reads on Node.js took up to 30 s, instead of failing after 700 ms.

**Cause.** Only the lines of a batch had `credit_count`, so a 429 on a call's own route was retried until the deadline.

**Fix.** The routes of single calls return the header `Kuroshio-Credit-Count`, and calls that cannot be batched wait in the throttle of their database too. At 150 reads/s on one core, the longest call then took under 5 s.
In an edge runtime only `overloaded` counts toward `overloadTimeoutMs`, so a call without credits still outlasts a stall.

**Failed attempt.** At first a call waited for a connection before it waited for a credit. At 600 reads/s the backlog then grew in `ConnectionLimiter`, where the throttle could not see it, and the median was 23 s. The order is now reversed.

**Cost.** Against a node of an earlier release the behavior is unchanged.

**Test.** `single_calls_report_their_credits`, "the lasting excess of calls that cannot be batched ends after the overload timeout" and "the calls that wait for a connection do not hide an overload" in `sdk/typescript/test/isolation.test.ts`.
