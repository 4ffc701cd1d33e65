# `transact` failed within its documented limits

- **Found by** model-run tests of the clients. A read-only transaction of 1,200 keys failed with a warm cache, and a list of one key
  after a `deleteRange` failed with `result_too_large`.
- **Cause.** Validation used one read, which holds 1,000 keys. After a range deletion, a list read and checked 10,000 keys.
- **Fix.** Both SDKs split reads into concurrent requests. If those see different sequence numbers, the change feed between them must
  not touch what the run read. A list skips the deleted ranges at which it begins or arrives, and otherwise doubles its page from 64
  further keys.
- **Rejected.** Accepting parts that are each unchanged: an absent key may have been present in between. Requiring equal sequence
  numbers: a busy database would conflict for ever. One page for each gap between deleted ranges: 100 small deletions would exceed the
  limit of 100 checks.
- **Test.** `reads_beyond_one_request_are_validated_as_one_snapshot` and `list_after_a_range_deletion_depends_only_on_nearby_keys` in
  `crates/kuroshio-client/tests/sdk/transaction.rs`, and `sdk/typescript/test/transaction-reads.test.ts`.
