# Fault tests of `backup --all`, hedging, erasures and the wait queue

These model-run tests of `516e7d00` were written from the manual, not from the code. They used `kuroshio dev` with one process per node, mostly in 2 regions of 3 nodes,
on a busy machine. Two faults overlapped: SIGKILL, SIGTERM, SIGSTOP, partitions, send delays and empty disks, beside moves. The scripts are not part of the repository.

| Promise | Test | Result |
|---|---|---|
| A restore equals its source | 5 runs with 101,860 commits, 278 killed workers, 191 moves and 42 deletions. Two partitions, a prefix token, two workers on one location, idle databases, trimmed feeds and killed restores | 321 restored databases, at the end or at a random time, equal the model in all 433,302 rows |
| No erased value is returned | Retries, lookups and cancellations, during those faults and after the restores. The SDK and the command line without faults | 50,933 correct outcomes in the last run, 23,882 of them erased |
| `--keep-tokens` revives no token | 3,000 tokens of 1,500 databases; re-created names; partitions of different ages in both orders; a chain of restores | One bug; see below |
| A damaged backup serves no client | Each file missing, truncated or with one flipped bit | An error, or the correct value |
| A hedged commit applies once | 777,158 calls with 5,152 hedges and 23 revocations, at 100 ms and 1% loss | None lost or applied twice. None of 267,310 `rate_limited` and 89,251 `overloaded` calls took effect |
| A burst hangs and loses nothing | 18 bursts of 300 calls of 0.6 to 1.4 MB on nodes of 512 MiB, with aborted requests | The slowest burst took 7.3 s, and the peak resident memory was 233 MiB. Up to 51 of a burst's 75 reads were `overloaded`, and no commit |
| Feeds have no gap | 18 subscribers on HTTP/2 event streams, gRPC and the SDK, and 6 of `kv.watch`, during those bursts | No gap. With stopped nodes, five watches ended with [an unhandled rejection](../bugs/open/kv-watch-ends-client-process.md) |
| The cost ranking needs `monitor` on `*` | Four kinds of tenant token | 403, and no foreign name |

Each checker rejected a corrupted record: an altered row or outcome, a lost or doubled commit, an applied refusal, and a missing event.
The earlier history checker found no violation in 48,092 calls, and rejected 12 of 12 corrupted records.

## Findings

- **A revoked token was restored.** A read token could extend a location that the admin token had begun. The backup then had later commits without the later
  revocations, and `--keep-tokens` gave no warning. A backup's scope now states whether it has tokens, and a token of the other kind is refused.
- [`restore --all --time` included a later database](../bugs/fixed/restore-includes-later-database.md), which was fixed afterwards.
- Of two runs that create one location at once, one fails with an error.
- An interrupted restore can leave its database with a higher incarnation, so a plain HTTP retry of a string id gets `incarnation_required`.

Two expectations of the checker were wrong, and were corrected before the last run. A failed check of an absent key has no value, and so no `erased` flag.
A restore to a point shortly before an erasure may already lack the values in its outcomes.

## Not tested

`cluster finalize` had no later protocol version to enable; it named a dead and an unstarted node as unconfirmed. S3 and wrong clocks were not used with backups.
