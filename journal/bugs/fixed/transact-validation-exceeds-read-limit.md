# A read-only `transact` of large values failed with "divide the read"

- **Found by** model-run tests of the SDKs, with 350 values of 250 KB that were read one by one.
- **Cause.** The validation read all values again, in requests that were divided only by count. Reads that start together were merged likewise.
- **Fix.** A request holds about 16 MiB of known values. The sizes of other values are unknown, so a request that is refused as too large is halved.
- **Tests.** `reads_of_more_bytes_than_one_result_holds_are_divided` in `crates/kuroshio-client/tests/sdk/transaction_repetition.rs`, and its twin in
  `sdk/typescript/test/transaction-reads.test.ts`.
