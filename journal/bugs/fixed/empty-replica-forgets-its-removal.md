# A replica without data forgot its removal, so a survivor needed `--accept-data-loss`

Found by the simulator's seed 30004038 at `0f659f8a`. At `a86b05b0` that seed passed only because the simulated operator accepted a loss in exactly this state.

- **Seen.** C loses its disk, and A and B commit its removal. B loses its power at once. C leaves the shard, and so is ready again. A then loses its disk. B has every commit, but waited for A and C, also after `--confirm-current-disks`.
- **Cause.** The power loss took B's unsynced record that the removal is committed. C had no stored data, so it wrote no tombstone. For B, the three voters could still be current, and A and C could have committed without it.
- **Fix.** A replica that has learned a later membership than it opened with writes the tombstone before it leaves, with or without data. B then learns the commit from C. The simulated operator no longer accepts any loss.
- **Rejected by reading.** Adopting the membership of C's watermark needs no write, but that file is durable only after 1 s, when C is ready already.
- **Cost.** One flush of the store per such removal. A replica that is opened again for a message has that tombstone, and writes nothing.
- **Limit.** If C loses a second disk too before B has restarted, B still needs `--accept-data-loss`, and loses nothing by it.
- **Test.** `survivor_that_restarts_during_the_removal_of_a_lost_voter_resumes_after_a_confirmation`, which failed in 6 of its 16 runs.
