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

## Rules and speed at `230ec7ec`

### Backup

The database stays online. When `backup` succeeds, the backup has every commit that was acknowledged before it started. It
prints the range that can be restored, from `first_sequence` to `last_sequence`. Runs on one location may overlap.

| Case | Behavior |
|---|---|
| The location is new | Scans the database, and copies the change feed meanwhile |
| It holds a backup of this database | Checks that each of its files exists, with one request per file, and appends the feed and the settings |
| `--follow` | Then appends every `--interval-ms` (1,000), and once more on SIGINT or SIGTERM, which fails after 120 s |
| It holds a backup from another cluster, or since then the database was deleted, was restored or has [lost commits](../../docs/operating/runbook.md#after-a-loss-of-commits) that the backup has | An error. Start another backup in a new location |
| The database loses commits that the first scan has read | An error. Run the command again |
| The backup spans a time in which [a majority's clocks were ahead](../../docs/concepts/guarantees.md#time), and they have been corrected | It is extended, and the command fails; `--follow` warns and continues. Points from that time on can be restored only once the clocks reach them. Start another backup in a new location, which can be restored at once, except as in the next row |
| The database includes UUIDv7s that are ahead of the clocks and have no record: it was restored, or their records were trimmed, while the clocks were ahead | A warning. `restore` refuses the backup until the clocks reach those ids, which it could not keep from executing again |
| The location is deleted or reused meanwhile | An error. A missing directory may be an unmounted volume, and counts as an [outage](../../docs/operating/backup.md#outages) |
| The process is killed | The backup stays valid, and the same command resumes. An unfinished first scan starts again, and leaves a subdirectory that the manifest does not name and that you can delete |
| The feed was trimmed since the backup's end | An error. The backup stays valid; start another in a new location |

The feed is kept for `feed_retention_ms` (1 hour) and `max_feed_bytes` (1 GiB), which bound the pause between two runs on one
location. A followed backup grows without limit, so start a new location from time to time and delete old ones.

### Outages

`backup` and `restore` repeat a request that fails transiently, and keep their position. That covers an unavailable cluster,
a reset connection, a timeout, HTTP 408, 409, 429 and 5xx except 501, a full disk and an unmounted volume. Other errors, such as
403, end the command at once.

- One request is repeated for `--timeout-s` (30 minutes), or for at most 30 s if the S3 server has never answered.
- A download times out after 30 s without data. An upload gets twice the time that the previous one suggests, from 30 s to 10 minutes,
  and below about 11 Mbit/s uploads run one at a time.
- With `--follow` there is no such limit for the location, and after the first scan none for the cluster.
- While the location is unavailable, `--follow` keeps up to 256 MiB of the feed in memory, so the source may trim it. If the
  location is unreadable at the start, the backup's end is unknown, and those 256 MiB begin with the oldest retained event.
- With a cluster file and no `--region`, the commands prefer the database's home region. After 3 s without an answer they read
  the file again, and continue through the first region that answers.
- A moving or just changed database needs the catalog for its settings and placement. Each extension waits 2 s for it, and then
  continues with the gateway's copy. A point stored meanwhile has all its commits, but may have the earlier settings and placement.
- Every file and directory is synced before the backup reports it.

### Restore

`restore` creates the database with whole transactions up to the end of the backup, `--sequence N`, or the commit time
`--time T`. It refuses a name that exists.

- The placement and settings are those that the first extension after that point found. `--home-region` and `--survive` override
  the placement, as they must if that region was retired.
- `--time T` is refused unless the backup has a later commit, or the source's leader has confirmed that none up to T is pending.
  An idle `--follow` stores that confirmation every 60 s. A later leader keeps to it unless the cluster's clock steps back.
- **Until the restore has finished, the database refuses every other read, write and lookup** as `unavailable`, and `db show` reports it
  as `incomplete`. After an interruption, run the command again: it starts over, and delayed writes of the first run have no effect.
- If the new database [loses commits](../../docs/operating/runbook.md#after-a-loss-of-commits) during a restore or an import, the command fails and the database stays incomplete. Run it again.
- A missing, truncated, altered or misplaced file is an error that names the file, and the incomplete database is deleted.
  Files after the chosen point are not used, so an earlier point can still be restored.

| What | In the restored database |
|---|---|
| Deadlines | Unchanged. A key whose deadline has passed since is absent |
| Sequence numbers | They start at the cluster's Unix time in microseconds, which exceeds what the source and earlier restores have issued, unless one has skipped numbers after an accepted loss since the backup. If the source's numbers led the clock at the backup's first point, the same multiple of 2^48 is added in each restore |
| Versionstamps | New. A check on a versionstamp or range token from the source or an earlier restore fails, and the client reads again |
| Keys from `push` and `commitVersionstamp()` | Unchanged; new ones sort after them |
| The change feed | A position of the source is `feed_trimmed`. Subscribers read the state again |

Within one cluster, a name never repeats a sequence number, whatever the clocks say. Across names and clusters, the order of the numbers follows
the time that a majority of the catalog's voters have reached, and a database must average less than 1,000,000 commits/s since its restore.
The clock of the machine that runs the command has no effect. Two
copies that take writes at the same time are separate databases: never use one's versionstamps on the other.

### Request ids

A retry of a request that the restored data includes is not executed again, after any chain of backups and restores.
An original outcome has the sequence number and the versionstamps of the source, so a check on one of them fails.

| Id | A retry, lookup or cancellation gets | Reason |
|---|---|---|
| A string, or a UUIDv7 that was 2 s or more ahead of the commit time or of the cluster's clocks, or that the feed has from a time when the commit time led the clocks, that the source had recorded at the restored point | The original outcome. Another bundle gets `request_id_conflict` | The backup has the hash and the outcome |
| The same, if release `08ba9a9b` or earlier backed it up, or the source had trimmed its record | `unknown`, `request_id_expired`. The message tells whether it committed | The backup has only that status |
| Another UUIDv7 from before the end of the restore | `unknown`, `request_id_expired` | The end of the restore, at least 2 s after the restored point, raises the database's horizon to its time |
| A UUIDv7 that only a deleted database of the same name recorded | `unknown`, `request_id_expired` | Its effect is gone |
| Such a UUIDv7 from a fast clock, if the source may be a restore by release `26ebd78`: its `initial_sequence` is between 2^40 and 2^50 | `unknown`, `request_id_expired` | That restore may include it without a record, so backups keep the id without an outcome |
| Any other | An ordinary execution | The restored data does not include it |

### Format

| File | Content |
|---|---|
| `manifest.json` | `format_version` (3), a checksum, the source's identity, its settings with their changes, the restorable range and the number of objects. It is written last |
| `origin.json` | A copy of the first manifest that is never replaced. A `manifest.json` with another ID is ignored |
| `ID/snapshot-N` | One page of entries, of about 4 MiB at most. Pages are read at different sequence numbers |
| `ID/feed-N` | Consecutive feed events, from before the first page, and a lower bound of the next commit time |
| `ID/settings-N` | A change of the settings or the placement. It is read only if the manifest lacks it |

A delayed write can replace the manifest with an earlier one. So a backup includes the feed and settings objects that directly
follow the counted ones. Format version 1 has no `origin.json`, settings objects, identity or time bounds; its next extension
adds them. That extension is refused if the source has both committed since and trimmed the backup's last event.
Versions 1 and 2 have no outcomes; an extension adds those of later requests.
The optional `leading_time_ms` is the source's commit time at the start, if that was ahead of its clocks; a restore waits for it only if an event lacks its request id.
The snapshot omits only UUIDv7s from before the optional `snapshot_horizon_ms`, for which a restore waits.
A backup whose manifest counts no object may lack the directory `ID`.

Each object ends with a 128-bit XXH3 checksum of its name and content. A change holds the key's resulting value, so replaying
the feed over the pages gives the exact state at any sequence number from that of the newest page on.
`crates/kuroshio/tests/fixtures/backup-v*` are backups that every later version must restore.

### Speed

One run each of the release build, on a shared 32-core AMD EPYC virtual machine that was running other jobs. The cluster is
`kuroshio dev` with 3 replicas on `tmpfs`, and the backup is a directory on disk. Times include the start of the command.

| Database | `backup` | `restore` | `import` from SQLite |
|---|---|---|---|
| 1,000,000 values of 1,000 B (1.03 GB) | 2.6 s | 7.5 s | 19.7 s |
| 1,000,000 values of 100 B (135 MB) | 0.6 s | 4.0 s | 8.2 s |
| 250,000 values of 1,000 B, through gateways 150 ms from the home region (`--region`) | 3.3 s | 5.3 s | |
| Peak memory of the command, over these runs | 291 MiB | 145 MiB | 143 MiB |

Each string request id costs one more commit in a restore.
