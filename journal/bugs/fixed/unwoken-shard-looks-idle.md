# The watchdog took a shard whose task was never woken for an idle one

- **Found by** reading. It was a limit of an [earlier fix](blocked-task-or-job.md).
- **Cause.** The watchdog measured only turns that had begun.
- **Fix.** An idle shard runs a turn every 10 s, and the node ends after 60 checks, or 2 minutes, without one.
- **What remains.** The node's other tasks have no such check, and a compaction has [no time limit](../open/hung-compaction-is-not-noticed.md).
- **Test.** `shard_whose_task_is_never_woken_is_blocked`.
