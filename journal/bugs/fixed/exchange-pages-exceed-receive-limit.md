# Range and feed pages on `Exchange` exceeded gRPC's default receive limit

- **Found by** a model-run test. With 200 values of 30,000 bytes, both pages had about 4,206,000 bytes, which ends the stream of a generated client.
- **Cause.** Only the unary handlers set the smaller page of ranges and cut a feed page. Reading showed a third case: the refusals of up to 16,384 requests formed one message.
- **Fix.** `Exchange` sets `Paging::UnaryGrpc` too, for reads and for the reads of commits. `PageMessage::take_events` cuts the feed pages of all calls.
  Refusals are divided into batches of 128 KiB, as results are.
- **Clients.** The Rust SDK, `transact`, the backup and `kuroshio watch` follow `remainder` and `position`, also in `3fea47d4`. None takes a short page for the last.
- **Cost.** The Rust SDK and the backup get 3 MiB of a range per round trip, not 4 MiB. The last events of a full feed page are fetched again.
- **Tests.** `crates/kuroshio-gateway/tests/server/receive_limit.rs`.

`large_scans_and_unread_responses_stay_inside_memory_mib` expected a page of 4 MiB in the Rust SDK, and failed. It now follows the `remainder`, and requires the exact size of both pages. Its memory bound is unchanged.
