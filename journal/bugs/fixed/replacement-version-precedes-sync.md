# The survivor of two voters named a replacement that it could no longer add

- **Found by:** seed 8821599 of the simulator at `08ba9a9b`, the only failure of 100,000. It reported `failure domains`, which suggested
  the placement. That was a consequence: the shard had no leader, so nothing could change its members.
- **Cause:** with voters A and B, the leader A added the learner C as membership 3 while B's disk hung. A then lost its store. B asked A's
  node for an id that starts at membership 4, and A stored that id. A power loss took the unsynced membership 3 from B. From then on B asked for
  an id that starts at 3, and A, which already had an id, never drew another. No commit was lost, but the shard waited for ever.
- **Fix:** a survivor asks the lost voter's node only while all its own writes are durable.
- **Rejected:** letting A draw another id for a lower version. A delayed request could then retire the id that B has just added.
- **Test:** `survivor_replaces_the_lost_voter_after_it_loses_an_unsynced_membership`. With only this fix, the seed's run at `08ba9a9b` is unchanged up to that
  request, and passes. The first form of the test passed without the fix, because B had time to campaign, which spread membership 3.
