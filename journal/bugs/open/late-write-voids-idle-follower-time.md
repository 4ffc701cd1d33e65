# A late write can take back the last times of a killed, idle follower

What remains of [late runs](../fixed/late-backup-voids-reported-time.md). An idle pass of a follower is stored only in `progress` or `manifest.json`. A delayed write of another run can replace those, or add a feed object after which `progress` is ignored.
If the follower is killed before its next pass, `restore --time` refuses the times within that delay until the next run. No restore is wrong.

| Considered | Why it is not used |
|---|---|
| A feed object for each idle pass | 21,600 objects and receipts per day, each of which a restore reads |
| Applying `progress` after later objects | A reader cannot tell it from a pass with fast clocks, and would then accept times whose commits the backup lacks |

**Test.** `late_write_keeps_the_time_that_a_killed_idle_follower_has_reported`, expected to fail.
