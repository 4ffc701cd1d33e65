# A read-only `transact` accepted a stale cache if a purge committed during its validation

- **Found by** model-run tests of the SDKs. A count of 1,001 keys was 1, although one purge took it from 2 to 0.
- **Cause.** A validation in several requests joined their snapshots if the feed between them named no used key. A purge's event has no changes.
- **Fix.** The feed now proves only that nothing was written up to the last snapshot. A second round of reads, after that snapshot, proves that nothing
  is missing. That covers expiries too, so their special case is gone. Removals in the feed no longer fail a validation.
- **Rejected.** Purged ranges in feed events, which would change the protocol.
- **Cost.** One more round trip for a validation whose requests got different snapshots. A write during that trip repeats the run.
- **Tests.** `validation_in_several_parts_notices_a_purge_that_the_feed_does_not_show_yet` in `crates/kuroshio-client/tests/sdk/transaction_repetition.rs`,
  its twin in `sdk/typescript/test/transaction-reads.test.ts`, and `tests/transact-schedules.jsonl`.
