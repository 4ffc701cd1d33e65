# A saturated node or a large deletion delays the node's other databases

Known from [the design](../../../docs/internals/overload.md#limits).

- **Cause.** The fair queue orders the steps of an event loop, but cannot interrupt one: a bundle that removes 10,000 keys holds the loop for up to 70 ms. A refusal also costs CPU, so clients that ignore credits can saturate a gateway.
- **Not fixed.** A fix needs evaluations that yield, and a bound on each token's intake before its requests are parsed. Neither was built.
- **Test.** None.
