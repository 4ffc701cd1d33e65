# Deleting protocol 7, and the migration of a stopped cluster

**Problem.** A program supports its own cluster version and the previous one, so protocol 9 refuses version 7. A model-run review found that the fixtures of all four releases before `a86b05b0`
then exit at the start (one run each). Keeping protocol 7 would have kept 41 comparisons in 28 files, and nine known issues.

| Option | Result |
|---|---|
| Keep running under version 7 | Every new mechanism would have to work without the protections of version 8 |
| A node migrates by itself at its start | It cannot know that its peers have stopped. The first node of a rolling restart would leave its cluster for good |
| Rewrite the catalog offline | The catalog is a Raft log on several machines. An offline change forks it |
| Mark each directory, and raise the cluster to version 8 | An unfinalized `a86b05b0` node offers protocol 8 too. If it still ran, it would join, follow the rules of version 7, and relay between both sides |
| **Mark each directory, and raise the cluster to the program's version** | Chosen |

`kuroshio migrate` only writes `cluster-version.json`, with the record of a finalized node. No new file or state exists:

- Earlier programs already refuse that record.
- The node offers only the protocol of its record, so an old node that still runs is partitioned, and the guarantees cover partitions.
- A record that is ahead of an unsupported catalog is the request for the data steps, `record_early_losses` and `rebind_admin_names`, which have left the finalization.
  They are idempotent, and the write of the version is fenced, so several replicas may run them at once.

The cost is that a migrated cluster cannot go back to `a86b05b0`. An operator who wants that finalizes on `a86b05b0` instead.

Two comparisons with version 8 remain, because a node serves while the migration waits for the catalog: admin tokens count as rebound, and losses skip no incarnations.

**A wrong guess.** A directory without `cluster-version.json` looked like a sufficient sign of an early release. But an erased node of a cluster that was founded at version 7 looks the same
until it has a copy of the catalog. So the copy's version decides, and a node without either starts, and exits if its first copy has version 7.

**Tests.** Without the data steps, `migration_continues_after_power_losses` and two more tests fail. `migration.rs` uses two fixtures of one `a86b05b0` cluster, from before and after its finalization. The replies of the finalized one are the expected results of the migration.
Five tests in `backup_tokens.rs` ran under version 7, and now run under the current one. Three scenarios of the replica expected a voter to yield as in version 7, and now expect the result of version 8.
No test creates tokens by a restore under version 7 any longer, although `restore --keep-tokens` still handles them.
