# Backup, restore and import

## Problem

A backup must be consistent while the database commits. A restored database must not look complete before it is, reuse a
versionstamp, or execute a request that its data already includes. Only the chosen options were built; the others were rejected
by reasoning. `docs/operating/backup.md` has the measured speeds.

## A consistent snapshot

| Option | Result |
|---|---|
| A store snapshot pinned on the leader | Ends with the leader's epoch, and a second mechanism is still needed to follow |
| The export of a move | Internal record formats would become the backup format, and a backup would block moves |
| Paged reads, and the feed from before the first page | Chosen. Changes hold resulting values, so replay is idempotent. It survives failovers and moves. The earliest restorable point is that of the newest page |

One range is a chain of round trips: at 4 MiB a page and 150 ms, at most 28 MB/s (calculated). Counting reads find page
boundaries, but are the same chain. So each page also fetches the range's last key, and idle scanners take the upper half of the
remainder by byte value. With 8 scanners, 258 MB took 3.3 s at 150 ms, which is 79 MB/s including the connection.

## An incomplete database

| Option | Result |
|---|---|
| A marker key | Applications do not look at it |
| A temporary name and a rename | The catalog binds a name to its id for ever |
| A flag that gateways check | A gateway with the cached record of a deleted database of that name lets writes through |
| `load_id` in the settings, checked by the pipeline | Chosen. The loader proves the id with a reserved key, so no request format changed. It also fences the delayed bundles of a killed loader |

Creation is an upsert, so a request with a `load_id` leaves any database with another one unchanged. Otherwise a restore could
close a live database that appeared after its existence check.

## Versionstamps

Keeping each key's versionstamp would need a new mutation, and a client's check would only save one read. New ones are simpler.
Starting right after the backup is wrong: the source usually committed further, and a client that holds such a versionstamp could
match a different value. The first design started 2^40 above the backup. Two restores of one backup then started at the same
number, and a write to each got one versionstamp. The sequencer prevents that only for one name on one cluster.

| First sequence number | Result |
|---|---|
| A counter in the backup's location | A restore would need write access, and a copied location has its own counter |
| A counter in the catalog | A new cluster has a new catalog |
| Random | Not ordered, so an old feed position can lie ahead. Below 2^53 there are only 8,192 ranges of 2^40 |
| The higher of the clock and the source plus 2^40 | 2^40 microseconds are 12.7 days, so two restores of a restored database's backup collide again |
| The clock in microseconds, plus multiples of 2^48 if the source is ahead of it | Chosen. Ordered across clusters, and below 2^53 until the year 2255. A wrong clock collides only if it falls among the numbers that another copy issued |

## Request ids

The first plan was only to raise the horizon, which covers UUIDv7s. String ids have no time.

| Option for string ids | Result |
|---|---|
| Document the risk | A retry of `quest-17/player-42` pays twice under default settings |
| Refuse all string ids until an operator permits them | The application is down, and the only remedy is the unsafe one |
| Copy the id and whether it committed, and occupy the id with an empty bundle | Built first, and wrong. A lookup returned that bundle's number and no results, and the identical retry was a `request_id_conflict` |
| Put each hash and outcome in the feed record | Every commit would write its outcome twice, and the events from before an upgrade would lack it |
| Keep the id in the feed record, and look its record up when a backup reads the event | Chosen. The feed record grows by the id and 4 bytes, and a bundle with a UUIDv7 pays nothing. Records never change, so this also serves an earlier point |

A restore uploads each record with a bundle of its load, which inherits the load's fence and the dedupe. The largest outcome, of 100 failed checks, has 6.5 MiB and a bundle
holds 1 MiB, so the rest goes through temporary keys. The stored record also has the upload's sequence number, because an outcome below `initial_sequence` otherwise
belongs to a deleted database. An id without an outcome is `request_id_expired`. The placeholders of earlier restores equal the records of real empty bundles, so they stay.
`every_restore_returns_the_original_outcomes_up_to_its_point` tests this.

The id scan reads the applied state, which trails the committed state. A page counts only if it is at or after the start of the
feed copy; otherwise an id between the two would be in neither.

A restore under the same name met the deleted database's record of a UUIDv7, took `request_id_expired` for success, and wrote no
record. The next backup omitted the id, so an id dated in the future ran again in the next restore. Exporting the deleted database's
records would report lost commits as committed, and show another tenant's ids. So a load writes its own record, and a lookup takes
the newest in its bucket.

## Outages

The S3 library's 10 retries ended after about 2 s. Raising them is not enough, because it does not repeat a conditional write after
a timeout. One loop in `Location` replaces them, and a write that meets its own content counts as done. Retries alone still lose the
position if the outage outlasts the feed's retention, so the feed is read into a queue of 256 MiB, independently of the writes.

## Import

A stored cursor cannot resume concurrent bundles, which leave holes. The copy continues after the target's last key, and the
comparison, which is needed anyway, fills the holes. The cost is three passes over the source: 1 GB from SQLite took 19.7 s,
against 7.5 s for a restore. The comparison is sequential and was not optimized.

## The S3 server of the tests

Debian 12 has rclone 1.60, which predates `serve s3`, so the tests use Moto. It does not verify signatures by default.
