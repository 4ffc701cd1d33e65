# A late, overlapping backup took back times that another run had reported

Found by a model-run test, and the last four cases by reading. `restore --time` refused those times until the next run.

| Cause | Fix |
|---|---|
| A `Progress` replaces the previous one, and lowers the chains' time bounds, as it must after a correction of the clocks | The writer merges a pass whose listing began before it had adopted the higher time (`late_pass.rs`). The meaning of the records is unchanged |
| A run that omits new databases keeps its first `catalog_time_ms` | The same merge keeps the later list of databases |
| A late `Token` replaced a later one with the same issue time | A late pass stores only unknown tokens, revocations and rotations |
| An idle run stored its times only in `manifest.json`, which a late run overwrites | The last pass of a run of `--all` always stores a feed object |
| An idle follower never saw the objects of another run, so its `progress` counted too few and was ignored | It looks for the next object before each idle pass |

**Failed attempt.** The backup of one database stored that object too. It reports only the time of its last commit, so that only made its number of objects vary.

**Costs.** An idle run of `--all` stores one feed object and its receipt. An idle pass of `--all` makes one more read.

**Remainder.** [The times of a killed, idle follower](../open/late-write-voids-idle-follower-time.md).

**Tests.** `crates/kuroshio-backup/src/late_pass/tests.rs`, `crates/kuroshio/tests/cli/backup_overlaps.rs`.
