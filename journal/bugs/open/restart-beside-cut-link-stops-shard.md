# During a cut between two regions or zones, a graceful restart of the leader stops its shard, although all nodes run

Found by a model-run test. `tests/known-issues/restart-beside-cut-link-stops-shard.py` shows it. No fix has been tried.

**Kind:** hang.

**Promise:** C26, a graceful restart is safe. C62 and the runbook: "If only links are down, requests take a detour". The tables of when a shard waits lack this case.

**Trigger:** the link between the home region (voter A) and one other (B) is cut, while the third (C) reaches both. A removes B, and commits 37 MiB. A then gets SIGTERM and restarts. An ordinary fault and a planned restart.

**Expected and actual:** commits resume, because A and C are connected and are all the voters. Actually A "is recovering and waits for" B, and no commit succeeds (105 s observed) until the link returns. `force-recovery --absent B` is refused, because B answers.

**Repeats:** 4 of 4; 2 of 2 between zones (`--zones`); once with nftables rules; control 0 of 4. Without a backlog for B: 0 of 9 restarts.

**Cause:** A hands over to C, which reaches B and adds it as a learner (`Leader::plan_change`). A exits, so C loses its quorum before B has caught up and is promoted. With two voters, A's recovery needs every learner's answer (`Replica::list_awaited_nodes`), and replica messages take no detour. `Replica::can_stop` does not prevent this.

**Fix:** add no learner while a voter is stopping. For crashes too, relay `Recover` and its reply through another member, which also helps any restart beside a cut link.
