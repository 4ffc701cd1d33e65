# Bugs that tests found

Each entry gives the symptom, the test that found it, the cause and the fix.

## A restarted voter waited forever although a majority was intact

- **Found by:** the simulator, as a liveness failure in 1 of 10,000 seeds.
- **Cause:** with voters A and B, the leader A promoted the learner C, and A and C committed that entry while B was
  down. Then A lost its disk. B restarted with the two-voter membership, of which only it was left, so it could not
  complete its recovery. It asked only voters, and so never learned of the three-voter membership in C's log.
- **Fix:** once a voter has answered `Recover` as lost, the replica also asks the learners
  (`list_consulted_learners`). Test: `restarted_voter_finds_the_promotion_that_only_the_promoted_learner_holds`.
