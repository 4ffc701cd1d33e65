# The override discarded the commits of a node that only the operator could not reach

- **Found by** a model-run test. It was a regression against 46e4bfa, which has no `--accept-data-loss`.
- **Symptom.** The leader A died while B restarted. C ran and was connected to B, but the command could not reach C's client port. `force-recovery --absent A,C` advised
  `--accept-data-loss`, which lost commits that C had.
- **Cause.** The command took every node without a status for a node that is down. It also advised the loss if C was not in `--absent`, and it saw no leader on such a node.
- **Fix.** It makes the possible peers of an absent node query that node (`GET /v1/cluster/status`), and refuses the name if it answers in two surveys. A shard is outdated
  only if every voter outside `--absent` has given its status. A ready follower shows that a leader without a status exists.
- **Rejected.** Refusing a name whose link is connected. The kernel keeps the connections of a paused process, which must stay acceptable.
- **Tests.** `node_that_answers_only_its_peers_is_not_absent`, `paused_node_is_absent_although_its_connections_are_open`,
  `shard_is_outdated_only_if_every_unanswered_voter_is_absent`, `ready_follower_shows_an_unanswered_leader_unless_that_is_absent`.
- **Cost.** The command takes 2 s longer if a link to an absent node is connected, or if a node that depends on it reports no link to it.
