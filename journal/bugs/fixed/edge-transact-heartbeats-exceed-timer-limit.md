# In workerd, 6,000 independent `transact` calls of one request never ended

- **Found by** a model-run test of the [fix of `transact` in edge runtimes](kn58-edge-transact-calls-fail-each-other.md), which caused it. 2,052 calls on distinct keys were pending after 40 s.
- **Cause.** Each call had a heartbeat timer, and its read or commit had another, so 5,000 calls reached the limit of 10,000. The test of that fix had its calls wait on one key, with no request in flight.
- **Fix.** Heartbeats, polls and turn timeouts [share native timers](edge-calls-exceed-timer-limit.md).
- **Test.** In `edge.test.ts`, "many transactions share the last 100 timers of their request".
