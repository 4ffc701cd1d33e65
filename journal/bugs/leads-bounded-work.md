# Leads on unbounded work

Model-run tests of access and of mutations left these suspicions. None concerned a loss or a wrong answer.

| Lead | Verdict |
|---|---|
| An enlarged `"$member"` row is parsed for every score and query | Confirmed by a test, and [fixed](fixed/padded-rank-rows-stop-shard.md): such a row is damaged |
| A bundle fetches up to 256 MB of enlarged member rows | Confirmed for the prefetch, which loaded 2 MB more in each round, and fixed likewise |
| Insertions at the start of a large array, long field names and increments of 400 digits | [Fixed](fixed/patch-batch-ends-node.md). Such bundles [take 3 to 28 ms](../decisions/bounded-turns.md#estimates), and a turn has one |
| Scores in rejected bundles, with long members or in many databases | Confirmed by a test, and [fixed](fixed/rejected-patches-block-shard-loop.md) |
| Hundreds of databases with one large `delete_range` each | Confirmed by a test, and fixed likewise. Beside 100 such databases, another tenant's slowest commit took 1 s |
| Lookups and reads of large values run after the turn is over | Confirmed by a test, and [fixed](fixed/lookups-during-erasure-block-shard.md) |
