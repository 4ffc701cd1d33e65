# Lasting faults in `kuroshio verify`

**Problem.** No fault lasted until the log was truncated, so `verify` missed the logs that grew [in a partition](../bugs/fixed/leaderless-shard-pins-log.md) and
[beside a hung disk](../bugs/fixed/hung-disk-pins-other-logs.md), and the [restart that such a disk blocked](../bugs/fixed/stalled-disk-blocks-restart.md).

**Design.** The faults end after an amount of writes, not a time, and the nodes keep their production sizes. A log above the limit pauses the
writes before it is a violation, so a slow machine causes none. [The manual](#rules-and-parameters-at-230ec7ec) has the checks.

One run each, on 32 cores at a load average of 90 to 220:

| Nodes | `hung-disk` | `lasting-partition` |
|---|---|---|
| `6215db6`, before the three fixes | Violation: 1,538 MiB of log after 1,536 MiB of writes | The same |
| Fixed, but with the detection of a stalled log removed | Violation: no commit for 70 s after the restart | Not run |
| Fixed | Passed: 442 MiB of log after 508 MiB, within 24 s | Passed: 420 MiB after 484 MiB, within 26 s |

**Limit.** The injected fault delays only the log's fsyncs, not the store's writes, and only the log's size is checked.

## Rules and parameters at `230ec7ec`

`hung-disk` and `lasting-partition` need three nodes per region, and overlap no other fault. They begin with a commit in flight. A
database in the region then overwrites its keys until the log of every healthy node is 64 MiB smaller than those writes. That takes
about 500 MiB, and at most about 1.6 GiB of disk space on each of its nodes.

| Check during the fault | Violation |
|---|---|
| Unaffected databases keep committing | The clients of a region cannot commit for `--recovery-timeout-s` to a database on their side of the partition, or to any beside the hung disk |
| Disk use stays bounded | The `log` directory of a healthy node exceeds 1.5 GiB, and still does after the overwrites have paused for `--recovery-timeout-s`. The store is not measured |

The report counts such a fault under `log truncations`, or under `missed truncations` if the machine wrote too little in 300 s. For all
other calls, the recovery timeout starts at the end of a lasting partition.
