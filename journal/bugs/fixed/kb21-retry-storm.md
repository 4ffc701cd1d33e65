# Retries of refused requests cut a gateway's goodput to a few percent

Found by the simulator, and shown on real nodes by model-run tests of the known issues.

**Symptom.** 10,000 HTTP/1.1 callers with a timeout of 2 s retried after 0 to 400 ms, on a gateway with a CPU quota of 25%. Of a capacity of about 590 commits/s,
55 remained in the worst 8 s. Seeds 920000641, 920005281, 8000097 and 8013201 failed `liveness`. Each has one node with one core and `cpu_slowdown` 100, and its closing
cancellations got only refusals or, in 8000097, timeouts.

**Cause.** Refusals and admitted requests shared one FIFO run queue. Each step of an admitted request waited behind thousands of refusals, and the window took that delay for a queue of the database.

**Fix.** `RefusalQueue` sends 8 refusals or timeouts per pass over the run queue, in the gateway and in the simulator. A caller cannot retry before its refusal, so the retries get only the spare CPU time.
While refusals wait, the gateway accepts one connection per pass.

| Attempt, one run each on a loaded machine | Commits/s in the worst 8 s | In all 40 s |
|---|---|---|
| Before | 55 | 155 |
| Paced refusals only. Their callers timed out, and 4,300 new connections per second took the CPU | 76 | 189 |
| Also paced accepts | 467 | 608 |

A bound on all new requests per pass, which [simulated-cpu.md](../../decisions/simulated-cpu.md) proposed, was not built. It would also delay other databases, and start requests just before their callers time out.

**Cost.** On a saturated gateway, refusals are late, and new connections wait in the listen backlog. Clients that send without waiting for replies can still saturate a gateway with the reading of their requests.

**Tests.** `retry_storms.rs` of the simulator's scenarios has the seeds' configuration. `refusals.rs` of the gateway counts passes. The scenarios in `overload.rs` again keep their slowdown
during the closing cancellations, and bound the neighbor's p99 on saturated gateways (76 ms).

A very slow leader collapsed for another reason: see [bug-slow-leader-collapses.md](slow-leader-collapses.md).
