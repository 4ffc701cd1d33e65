# A failed `force-recovery --accept-data-loss` took effect later, and discarded commits

- **Found by** model-run tests of the [override from a minority](current-disk-ends-old-voters.md), which caused it.
- **Cause.** The acceptance stayed in the incomplete round, which the start of another node then completed.
- **Fix.** It expires after 7 s unless the command repeats it, and a failing command waits for that time.
- **Test.** `acceptance_of_data_loss_expires_unless_it_takes_effect`.
- **Limit.** A replica that has completed its round keeps its waiver of the watermarks, even if no leader is elected.
