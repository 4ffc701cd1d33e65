# Bugs that tests found

Each entry gives the symptom, the test that found it, the cause and the fix.

## A restarted voter waited forever although a majority was intact

- **Found by:** the simulator, as a liveness failure in 1 of 10,000 seeds.
- **Cause:** with voters A and B, the leader A promoted the learner C, and A and C committed that entry while B was
  down. Then A lost its disk. B restarted with the two-voter membership, of which only it was left, so it could not
  complete its recovery. It asked only voters, and so never learned of the three-voter membership in C's log.
- **Fix:** once a voter has answered `Recover` as lost, the replica also asks the learners
  (`list_consulted_learners`). Test: `restarted_voter_finds_the_promotion_that_only_the_promoted_learner_holds`.

## One flipped bit in `identity.json` kept a node down

- **Found by:** `leader_repairs_each_type_of_corrupt_file`, on real processes.
- **Cause:** the identity was the only file without a checksum. A flipped digit of `cluster_id` still parsed, so the
  node took the directory for another cluster's and refused to start. A flipped digit of the disk id went unnoticed.
- **Fix:** the file has a checksum, and a mismatch is treated like any other corruption: the content moves aside and
  the replicas return as learners.

## An old disk led a past membership in which it was the sole voter

- **Found by:** the simulator, as diverging committed prefixes in 2 of 40,000 seeds.
- **Cause:** a shard shrank to the voter A and grew again, and then A came back with an older disk or an older log.
  From a former member's tombstone, or from its own store, it learned the membership in which it was alone. The restart
  rule then had nobody to ask, so A elected itself beside the real leader.
- **Fix:** a sole voter writes that membership itself, so learning it from elsewhere proves that the log is old. The
  replica then continues as a lost one. Test: `old_disk_does_not_lead_a_past_membership_of_which_it_was_the_sole_voter`.
- **Remaining limit:** a sole voter commits without a witness. If its disk is replaced by a copy from that time, or no
  other node learned of that membership, nothing can reveal the loss. Never restore a copy of such a node's disk.

## An isolated replica never left a shard that had moved away

- **Found by:** the simulator, as a liveness failure in 1 of 40,000 seeds.
- **Cause:** a replica without a leader asks the nodes that it knows for the membership. If all of them had left the
  shard, none answered, and the replica kept its data and kept its node unready forever.
- **Fix:** the host passes the catalog's members to the replica (`Replica::add_peers`). Test:
  `isolated_replica_leaves_after_every_member_that_it_knew_has_left`.

## The history checker could blame the server for a reused request id

- **Found by:** the simulator, in 1 of 40,000 seeds. The server was right.
- **Cause:** two bundles were sent under one id, only a cancellation returned the outcome, both bundles explained it,
  and the feed was trimmed. The model continued with the wrong bundle.
- **Fix:** the closing operations retry such bundles, which identifies the recorded one. No check was relaxed.
