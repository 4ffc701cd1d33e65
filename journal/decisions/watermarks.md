# Recognizing an earlier history

## Problem

The [restart rule](recovery.md) asks the voters that the replica's own disk names. An old disk names old voters, or none. Model-run tests
showed nine ways in which an earlier membership or catalog came back; the `bug-*.md` files that link here describe them.

Two of them were thought to have no fix, because the data directories equal those of a run that must resume. That holds for the data
directories. But a node also has the directory of its certificates, which the documented installation puts on another disk.

## Options

Only the last two were built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| The survivor of two voters always waits for the operator | Gives up the unaided recovery from one empty disk |
| Clients send their highest sequence number | A new client has none |
| A write counter outside the data directory; a disk below it counts as empty | It cannot be undone, and it condemns an intact disk after one start without its mount |
| The last position of each log, outside the data directory | A follower's log can legitimately shrink, so there are false alarms |
| Found a region's shards only on three nodes | Leaves the sole voter after an override, and existing regions of one node |
| Always wait for the catalog's members if its revision is higher | A restart would wait for a new node that died before any leader added it |
| The newest **committed** position and membership, outside the data directory | Chosen. They are true for ever, so they may be stored late and come from any node, and they never block a complete log |
| The catalog's record in every answer, used only if it proves that a member has left | Chosen. It also covers images of whole machines |

The watermarks have two files, because one that is replaced durably lags by an fsync, and one that is overwritten can be torn.

The catalog's record alone failed 3 of 20,000 fresh seeds: it listed the erased node again, so it no longer proved that anyone had left. A replica
now also waits for the nodes that a later record adds, but only if a voter has answered without its replica.

## Costs

- A restarted sole voter waits for the catalog, or for its other target nodes. So a region of one node that restarts during an outage of the
  catalog needs `force-recovery`, and a survivor needs it again if it restarts before a second voter has joined.
- Without the catalog, a restarted node is ready about 3 s later. Without the control shard too, it is not ready.
- A node writes one small file up to 100 times per second, and syncs another once per second. The effect on throughput was not measured.
- Restoring the data directories of a majority on purpose needs `--accept-data-loss`.

Images of whole machines needed [further evidence](remote-watermarks.md).

## The simulator

It missed these bugs for three reasons: it never rolled back a former sole voter, it took images only during one period of faults, and independent
faults did not line up a missed removal, an erasure and a rollback. With those gaps closed, the earlier code fails 7 of the seeds 0 to 1,499 and all 12
scenarios of `old_disks.rs`. Most rollbacks and erasures also cover the watermarks, so that those do not hide a bug in the restart rule.
