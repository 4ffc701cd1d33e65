# One batch of counting reads delays the commits of the shard's other databases by seconds

Found by a model-run test.

- **Symptom.** 250 reads each counted 10,000 unapplied keys 100 times. The commits of the shard's other databases took 2 to 7 s, and a leader of 512 MiB reached 631.
- **Cause.** A read copied up to `limit` live rows of the overlay for each of its ranges, on the event loop. Only the deleted and expired rows were bounded.
- **Fix.** The live rows of the whole read have the same bound, `slice_row_count`. A read beyond it waits for the apply, and then reads the store in a job.
- **Cost.** A read of more than 2,048 unapplied rows waits for one apply, which it makes urgent.
- **Regression test.** `counting_reads_copy_a_bounded_number_of_unapplied_rows_in_a_turn`.
