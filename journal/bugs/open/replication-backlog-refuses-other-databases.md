# The overload of one region-survivable database gets the shard's other databases refused

Found by a model-run test. `tests/known-issues/replication-backlog-refuses-other-databases.py` shows it. No fix has been tried.

**Kind:** other promise (isolation of tenants).

**Promise:** C36, "An overloaded database works at capacity and its excess gets 429; other databases are not refused".

**Trigger:** plain use. One database with `survive = "region"` is offered 60 commits/s of 200 kB, over twice the 40 Mbit/s between the regions. No fault, no loss.

**Expected and actual:** three other databases get 10 small additions/s each, through another gateway. None should be refused.
21 to 46% get 429 "the gateway has no credit", for up to 5 s beyond the overload. The others take up to 8.5 s.

**Repeats:** 5 of 5 runs, in about every second episode; control (3 large commits/s) 0 of 3.

**Cause** (read): `database/backlog.rs`, `has_bundle_capacity`, lets one database have 8 MiB uncommitted, which is 1.7 s of this link, and lifts that bound after 200 ms without a commit.
The other databases' entries wait behind it in the log. Their gateway sees a rising delay and a growing backlog (`router/scheduling.rs`, `RequestWindow::finish_round`),
limits their window, and refuses them as the excess, although they use almost none of the link.

**Fix:** bound a database's uncommitted bytes by time (its commit rate times a target delay), and count a log as stalled only when replication makes no progress.
Let the leader report whose backlog delayed a result, so that a gateway limits only that flow.
