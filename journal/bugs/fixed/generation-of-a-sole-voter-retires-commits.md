# The generation of an override's sole voter retired histories with commits

Found by two model-run tests of [the fix that added generations](histories-that-meet-retire-one-side.md).

- **Symptoms:** Strong reads lacked acknowledged commits in two cases.
  - During a rolling upgrade, an override on an upgraded node retired a live quorum of `3fea47d4` that had removed that node.
  - The sole voter of an abandoned override returned, and retired the leaderless history of a second override in about half of the shards.
- **Cause:** A sole voter, which has acknowledged nothing, took a random higher generation at once. `3fea47d4` adopts every higher version, and so did a replica without a leader.
- **Fix:**
  - The sole voter takes the next version. Its leader begins the generation with the first membership that may acknowledge commits.
  - A generation names its parent. A member without a leader yields only to a child of its generation, or from generation 0. Separate overrides both keep their voters.
  - A quorum supersedes only a sole voter of its own generation, because one of a later generation holds the commits of an earlier override.
  - Sole voters may have equal versions again, so a replica that two of them invite answers each with another id.
- **Rejected:** Generations only from cluster version 8, which leaves an unfinalized cluster without them, and does not order two overrides. Generations from the wall clock, which an abandoned override also reads if it gains a voter later.
- **Costs:** A returning member of the overridden history with a higher version retires the sole voter even without a leader. That voter keeps its data, and the override must be repeated. A node that was absent from two successive generations, and not erased, keeps its vote in its own history.
- **Limits:** Two overrides draw the same generation with a probability of 1 in 2,048. A quorum that resumes without a sole voter begins no generation, so without a leader it yields to an abandoned override that has a higher version. Nodes of `3fea47d4` yield once the override has a second voter.
- **Tests:** The replica's `repeated_overrides.rs`, and `sole_voter_has_no_higher_version_than_a_quorum_that_has_removed_it`.
