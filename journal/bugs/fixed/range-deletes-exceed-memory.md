# A few concurrent `delete_range` bundles over long keys take nodes beyond `memory_mib`

Found by model-run tests of storage. Six concurrent deletions of 10,000 keys of 2 KB took nodes of 512 MiB to 514 to 766 MiB.

**Cause.** Each database could evaluate such a bundle at once. Its entry had 40 MB, with each key in the feed record and again as a deadline.
An apply held about 230 MB of copies, and three shards applied together.

**Fix.**

- A leader reserves such a bundle in the node's expansion budget (`database/expansion.rs`). Alone, that left peaks of 664 to 821 MiB.
- A large entry names the key of a removed deadline by its index. Applies of entries above 8 MiB take turns, and free one copy earlier: 453 to 530 MiB.
- Such an apply first flushes the store if it follows another within 30 s: 411 to 440 MiB.

A limit on the bytes of removed keys would be simpler, but would reject bundles that are valid today.

**Cost.** Large deletions wait for each other. Entries have a new kind of write.

**Test.** `large_range_deletions_of_two_databases_take_turns` covers the budget and the entry. No test of the suite measures the applies' memory.
