# Purges

## Problem

Dropping a season of 300,000 keys took 301 round trips, because a bundle visits at most 10,000 keys and a `pop` 1,000.

## Options

| Question | Option | Result |
|---|---|---|
| Removal | One range tombstone | Rejected: the size quota, the deadline index and the feed each need every key |
| | The system bundles of expiry, 250 keys each | **Chosen.** The cursor advances in the trim that ends a maintenance run, so no new kind of work exists |
| Visibility | Reads see the remaining keys, and mutations do not | Rejected. A check must then disagree with one of the two: `transact` either loops until the purge ends, or writes a purged value back. A backup would also need the list of purges at each page |
| | The keys are absent to everything at once | **Chosen.** A restore only repeats the purges in its feed |
| Scans of a purged range | Filter the rows, as expired ones are | Rejected by estimate: one `pop` would pass 300,000 rows, and hold all later commits of its database for about 100 ms, or for seconds with 10,000,000 |
| | An index of the later writes | **Chosen.** It costs one small record per new key, while the purge lasts. A `pop` behind 20,000 purged rows fetches none of them |
| The index's removal | With each slice | Rejected: a write between a slice's scan and its evaluation would leave a record for ever |
| | After the last slice | **Chosen** |
| Too many purges | A final rejection, or a wait in the sequencer | Rejected: the first depends on timing, and the second delays other bundles. The refusal is retryable |

A shard removes 50,000 rows per second, whatever the number of its purging databases, because titles end their seasons at the same hour.

## Measurements

Model-run on a busy host, with 3 regions of 3 one-core nodes, 1% loss and an 8 ms fsync (`scripts/measure-pinned.py --nodes-per-region 3`). One run of 6 s each.

| `seasons.toml` at 3,000/s | Commit p50 / p99 / p99.9 above the RTT, ms | Server CPU per commit, µs |
|---|---|---|
| With purges of 100,000 keys | 13.2 / 19.7 / 23.5 | 501 |
| Without | 13.3 / 20.4 / 25.7 | 479 |

## What failed

- The checker cannot see a purge in the feed, so it cannot place one whose outcome stays unknown. Its generator ends each such bundle with a unique value.
- A change of the gateway's feed pages [dropped the purges from backups](../bugs/fixed/backup-omits-purges.md). `kuroshio verify` found it.
