# gRPC and KV Connect decoded up to 8 MiB on an event loop

Found by model-run tests of the clients and the gateway.

- **Symptom.** Beside 8 streams of invalid commits with 4 MiB of JSON, another token's median commit took 117 ms on 2 loops. It now takes 7.
- **Cause.** Only the JSON routes parsed large bodies on other threads.
- **Fix.** Requests above 256 KiB are decoded outside the loops. An `Exchange` message is handled in parts of that size, with a yield after each,
  and stays reserved meanwhile. KV Connect's metadata request has at most 32 KiB.
- **Smaller requests** needed [a limit per token](json-flood-delays-other-token.md). With the same JSON in requests of 15 kB, this fix lowered the median only from 125 to 74 ms.
- **Tests.** `large_requests_are_decoded_outside_the_event_loop` and `large_metadata_request_is_refused`.
