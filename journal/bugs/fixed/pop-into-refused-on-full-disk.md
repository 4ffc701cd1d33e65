# A `pop` with `into` was refused at the disk reserve

- **Found by** a model-run comparison of the manual's pages. The runbook promises that pops work, and the matchmaking example uses `into`.
- **Cause.** The sequencer counted such a pop as growth.
- **Fix.** It is accepted like any pop. All pops still end once half of the reserve is used, because their records and feed events need space.
- **Test.** `pops_with_and_without_into_work_at_the_disk_reserve_until_the_disk_is_low`.
