# Long polls over gRPC excluded the large requests of other tokens

Found by a model-run test.

- **Symptom.** Beside 3,000 polls through `Exchange` or `GetChanges`, another token's large read got 429 with `memory_mib = 512`.
- **Cause.** Each poll held 4 KiB of the budget of requests in flight while it waited.
- **Fix.** It counts as a feed request, as in HTTP. A poll of an `Exchange` stream keeps only its encoding and 256 bytes for its reply in flight.
- **Cost.** Those polls share a budget with event streams and watches. A stream with 1,024 tasks starts polls within three quarters
  of it: by calculation about 33,000 instead of 37,000 with `memory_mib = 4096`.
- **Tests.** `waiting_grpc_polls_exclude_no_large_read_of_another_token`. `surplus_polls_of_a_stream_leave_memory_to_commits` now sends
  8,000 polls instead of 5,000 to fill the new budget, and permits 3 instead of 11 MiB in flight.
  That change lost its check of `MIN_LIMITED_TASK_COUNT`. It now also starts polls on a second stream, which failed without that limit.
