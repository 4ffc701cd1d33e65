# A flush aborted nodes whose reserve a foreign file had used

- **Found by** model-run tests of the fixes. A file that left 30 MiB just after heavy writes aborted all three nodes.
- **Cause.** Below the reserve a node flushes at once to truncate its log, and it did so without space for the history's tail and the memtables.
- **Fix.** While they exceed the free space, the replicas' flushes and the reclamation wait. The log keeps the commits.
- **Cost.** Meanwhile a deletion frees nothing, so the operator must remove the foreign file. The estimate includes overwritten rows, which a flush drops.
- **Limit.** A flush that has begun, or that a full memtable, a large entry or the removal of a replica forces, [waits for space](foreign-file-ends-flush.md).
- **Test.** `flush_waits_while_a_foreign_file_has_taken_its_space`.
