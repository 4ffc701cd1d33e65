# A failed `force-recovery --accept-data-loss` took effect later, and discarded commits

- **Found by** model-run tests of the [override from a minority](current-disk-ends-old-voters.md), which caused it.
- **Cause.** The acceptance stayed in the incomplete round, which the start of another node then completed.
- **Fix.** It expires after 7 s unless the command repeats it, and a failing command waits for that time.
- **Test.** `acceptance_of_data_loss_expires_unless_it_takes_effect`.
- **Second fix.** A replica whose round was complete kept the override, even if no leader was elected. It now requires the missing commits again after those 7 s, and repeats
  its recovery: `acceptance_of_data_loss_expires_without_a_leader`, `override_that_elects_no_leader_restores_the_restart_rule`.
