# Slow eventual reads of one database make the range reads of all other databases time out

Found by model-run tests of the pipeline. 64 eventual reads, each counting 8 GB of rows, made range reads of other databases time out for over a minute.

**Cause.** A read was one job without a deadline. Followers ran every copy, until they held all 40 threads. Leaders took the queued jobs for stalls.

**Fix.** A read returns its thread after 8 MiB of rows, and continues on the same snapshot until its deadline. The fair queue and the demotion
of the job pool therefore see it. A follower continues 16 reads per database and redirects the others, and one database's eventual reads
get 8 threads of each priority. Retransmitted copies are still executed, within those limits.
[Scans that progress no longer count as stalls](pop-over-tombstones-deposes-leader.md).

**Tests.** `long_read_takes_many_jobs_and_sees_one_state`, `long_read_ends_at_its_deadline`, `follower_continues_a_limited_number_of_long_reads`
and `eventual_reads_of_one_database_leave_threads_to_other_flows`.
