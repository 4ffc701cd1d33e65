# A feed position of one database is accepted by another database of its shard

Found by a model-run test.

- **Symptom.** One batch committed to several databases with equal sequence numbers. Up to 36 of 132 polls with another database's position then got events instead of `feed_trimmed`.
- **Cause.** A position has the sequence number, the commit time and the epoch id, and all databases of a shard shared that id.
- **Fix.** `derive_epoch_id` offsets the shard's id by the database id, modulo 65,535. The text of a position is unchanged, so earlier gateways and SDKs parse it. A database id in that text, the first idea, would have needed a new form.
- **Limits.** Two databases with equal numbers and times still collide once in 65,535 pairs, as databases of different shards always did. A database without an event accepts any position of its initial sequence number, which skips nothing.
- **Test.** `position_of_a_simultaneous_commit_to_another_database_is_refused` in the pipeline fails without the fix. The pipeline's model and one gateway test had assumed the shard's id, and now derive or read it.
