# A large database without space for its move blocked the balance

- **Found by** model-run tests of [the space budget of moves](dedicated-shard-move-fills-disks.md), which caused it.
- **Cause.** Each round claimed its shard and deferred the balance of its nodes, although no dedicated shard followed.
- **Fix.** Only a database that fits on a vacant or new shard does so.
- **Test.** `large_database_without_space_blocks_neither_a_hot_one_nor_the_balance`.
