# A busy gateway discards an outcome that grows in JSON

Found by a model-run review of the [fix for large retries](gateway-refuses-large-retries.md).

- **Symptom.** The call gets `unavailable`. The outcome stays recorded, and a retry returns it once the gateway has memory.
- **Cause.** A write waits for the size of its encoded outcome. JSON escapes make the text up to six times as large, and that growth does not wait.
- **Fix.** A write stays retained until its reply is encoded. If the text does not fit, the write waits for that exact size, and is repeated.
  That includes a batched commit with a `$request_id` check. A lookup has no effect, so it still gets `overloaded`.
- **Rejected.** Counting escapes in the encoded outcome overestimates binary values fourfold. Waiting for only the growth lets outcomes block each other.
- **Test.** `outcome_that_grows_in_json_waits_for_the_size_of_its_text`.
