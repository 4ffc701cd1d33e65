# Leads on small shards and ingestion

Model-run tests of `kuroshio node` processes on one shared machine, with one tmpfs per node in most runs, so no run lost unsynced writes. Clients recorded every acknowledged write, with
range deletions, a counter and retries of request ids. Afterwards all rows were compared. They found [one bug](fixed/removed-shard-blocks-name.md).

## Open

1. **A file that is damaged before its ingestion counts as a replica.** Erase a node's data directory, start it, and overwrite 64 bytes in the middle of a `store/run-N.ingest` of 1 MiB or more.
   The install ended, and `status` was healthy. The first read of the block stopped the node, which then replaced its copy. No answer was wrong. RocksDB's `verify_checksums_before_ingest`
   would find the damage at once, for a second read of each file.
2. **Deleting a `run-N.ingest` during an install stops the node** with an I/O error. It recovers at its next start.
3. **A node that was down during the removal of shards once took 10 s** to answer reads of 30 databases after its start; the five other returns took less than a second. The cause is unknown.
   Stop a node, drain four others of nine, wait for the removals, restart the running nodes, start the stopped one, and read through it.
4. **From the code, not run:** if the catalog resumes from an image in which a first creation is pending, and that shard has since been removed, a request may abandon the creation before the comparison
   corrects its route. The database is then reported as one without a name.
5. **A disk of 560 MiB refuses writes at 50%,** because its reserve is 282 MiB even with `disk_reserve_mib = 16`. The manual's 70% need larger disks.

## What held

| Mechanism | Runs |
|---|---|
| Ingestion | Shards of about 100 MB, which deletions shrank to 20 MB in one run. In 10 rounds, recipients had old data or an empty disk, and 30 SIGKILLs hit them or a source during an install. No temporary file remained |
| Downgrade | 4 of those rounds ran on an unfinalized cluster of `a86b05b0`. Each recipient, and then the whole cluster, restarted on that release with all rows |
| Full disk | No free byte for 16 s during an install; 70 MiB free for 53 s, with two abandoned installs. The node kept running, and caught up once it had space |
| Damaged source | A source with a damaged table file stopped and replaced its copy. All three copies had every row |
| Readmission | A node returned 6 times during its replacement, 4 times with a SIGKILL of the recipient or the leader. The discarded copies left no file |
| Removal | 30 shards of nine nodes were removed beside creations, deletions and recreations of names, retries, and revocations. One node was down meanwhile, and all others restarted. No revoked token or request of an earlier incarnation was accepted |
| Moves by size | Of four databases of 43 MB, three moved during their load, also with 8 to 10 partitions each |

Not tried: power losses, several regions during an ingestion, backups or feed consumers during a removal, and default delays (`balance_delay_ms` was 500).
