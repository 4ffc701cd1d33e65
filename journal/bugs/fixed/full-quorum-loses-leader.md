# A full leader handed over although no quorum could store a vote

- **Found by** a model-run test. It was a regression of [the handover from a full disk](full-leader-blocks-catalog.md).
- **Symptom.** Foreign files filled the disks of a leader and one follower. The shard had no leader until the space returned, and all reads timed out.
- **Cause.** One successor with space was enough for a transfer. Its campaign deposed the leader, and neither full voter could store its vote.
- **Fix.** While a voter's disk is exhausted, a transfer needs a quorum of reachable voters whose disks are not. An idle leader's reports are up to 2 s old, so it sends
  `TimeoutNow` only after that quorum has answered a new heartbeat round, and otherwise cancels the transfer.
- **The same kind.** The rule also holds for requested transfers, for a slow leader, and for the end of an epoch that drops an entry without space.
- **Cost.** One more round trip for a transfer while a voter's disk is exhausted.
- **What remains.** A follower reports its last measurement, which is up to 2 s old on an idle node. If its disk fills within that time of the leader's, the transfer can still begin.
- **Tests.** `shard_keeps_a_leader_and_answers_reads_with_every_subset_of_full_voters` and the two scenarios after it in the simulator's `full_disks.rs`.
