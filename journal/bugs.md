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
