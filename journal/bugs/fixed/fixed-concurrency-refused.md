# Callers with a fixed concurrency were refused as `overloaded`

Found by model-run tests of the pipeline.

**Symptom.** 256 HTTP callers with one slow commit each got 429 for a quarter of their requests.

**Cause.** Each queue saw only its own length. A window moves a constant backlog between queues over several round trips, and the receiving queue took that for growth.

**Fix**, in `router/scheduling.rs`:

| The backlog moves | Change |
|---|---|
| From a window to its queue | The requests in flight count |
| From a flow's queue to that of its region | The region counts the queues of its flows |
| From before the flow's stage into it | A new stage takes over the requests in flight |
| From several gateways to the leader, or by retransmission | Unless its own backlog grows, the gateway queues a refused request again, for at most 8 transmissions |

The first change alone passed with one gateway. With 768 callers on three, the leader still started an overload that refused half of the requests.

**A side effect.** The storm of 10,000 callers in `retry_storms.rs` then became one of timeouts, whose replies saturated the node. Timeouts are now [paced](kb21-retry-storm.md) too,
and an expiry in a gateway's queue counts as growth.

**Limits.** Callers that start gradually cannot be told from an overload, and refused callers that retry at once sustain it. Gateways get unequal shares: with 768 callers, the slowest request took 4 to 7 s.

**Tests.** `callers_with_a_fixed_concurrency_*`, of the router and of the simulator. `onset_of_an_overload_is_short_and_later_refusals_are_immediate` bounds the price of the rule. Beyond the round trip,
the first credit takes 126 ms within a region and 495 ms between regions, and the first refusal 495 to 614 ms. An earlier refusal would also hit bursts.
