# A long list of a ranked set timed out in a database with partitions

**Found by** a model-run comparison of a partitioned database with an ordinary one.

**Symptom.** A list of 10,000 members took 4 to 9 s as a strong read, and got 503 after 10 s as an eventual one. An ordinary database lists 9,000 in under 50 ms.

**Cause.** A query starts again after each round of fetches, and it took hundreds of rounds:

- The list ended at its first missing leaf, so each round fetched one.
- A round holds 8 MiB, counted with the database's largest value. One value of 256 KiB anywhere limited it to 31 members.
- The leader's load ended at the first query that missed a row, so the queries of one read took their rounds in turn.

**Fix.** A list continues after a missing child. A round for queries counts with the largest row of a set. The leader advances 32 queries in the same rounds, as a follower does.

Three nodes and the client shared three cores of a busy machine. Each run followed a restart, in the order new, old, new.

| List of 10,000 members, ms | Before, one run | After, two runs |
|---|---|---|
| Strong | 826 | 158, 180 |
| Strong, beside a large value | 3,799 | 183, 174 |
| Eventual | 766 | 309, 277 |
| Eventual, beside a large value | 503 after 10,005 | 605, 297 |

**Test.** `long_rank_lists_and_many_rank_queries_take_few_rounds`. Without the fix, its list takes 290 rounds and its 300 queries 493. It permits 12 and 40.
