# Each strong read of an expired key wrote its own entry to a full disk

- **Found by** a model-run audit of the tests. The disk budget had removed the [earlier limit](reads-fill-exhausted-disk.md) together with its test.
- **Symptom.** 500 reads of keys that expired one after another wrote 500 entries, and so took the space that deletions need.
- **Fix.** While expiry is paused, the reads of a database request one bundle per 125 ms. The others wait for it.
- **Cost.** Such a read takes up to 125 ms longer. The limit is per database, and the former one was per shard.
- **Test.** `strong_reads_of_expiring_keys_share_few_bundles_on_an_exhausted_disk`, with its former bound.
