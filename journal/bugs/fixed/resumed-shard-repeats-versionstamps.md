# A shard that had lost commits issued their versionstamps again

- **Found by** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom.** A check of a lost versionstamp, as from the cache of `transact`, could pass for another write.
- **Cause.** A versionstamp is the sequence number and the term. Without a watermark from the lost history, both repeated.
- **Fix.** A versionstamp ends with a [random epoch id](../../decisions/named-histories.md).
- **The first fix** missed machine images. A replica skips 1,024 to 4,095 terms after an override, or when it starts with a log but no watermark.
- **Tests.** `starts_on_one_machine_image_repeat_no_versionstamp`, `lagging_survivor_repeats_no_lost_versionstamp`, `shard_without_watermarks_repeats_no_lost_versionstamp`.
- Only `--accept-data-loss` also [skips sequence numbers](feed-position-survives-lost-commits.md), because that costs every database of the shard its feed.
- **Cost.** A node that starts without its watermarks, as after the upgrade, can cause one more election per shard.
