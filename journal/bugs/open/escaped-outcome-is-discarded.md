# A busy gateway discards an outcome that grows in JSON

**Open.** Found by a model-run review of the [fix for large retries](../fixed/gateway-refuses-large-retries.md). `batch_returns_outcomes_that_grow_in_json` shows it.

- **Symptom.** The call gets `unavailable`. The outcome stays recorded, and a retry returns it once the gateway has memory.
- **Cause.** A write waits for the size of its encoded outcome. JSON escapes make the text up to six times as large, and that growth does not wait.
- **Same kind, by reading.** A batched commit with a `$request_id` check is not repeated, and a lookup gets `overloaded`.
- **Possible fix.** Measure the text before the reservation. That needs the decoded outcome, which the router's thread must not compute.
