# The watchdog does not notice a hung compaction or background task

Found by reading. No such hang has been seen, and there is no test, because nothing can inject one yet.

- **Effect.** A hung compaction or rewrite of the history frees no space. The node ends only once that has stalled an apply for 10 minutes. A task other than a shard's that is never woken looks idle.
- **Why it stays.** A paced compaction of a large table can take hours, and one that drops a deleted range writes nothing meanwhile. A limit on its time or its output could end a healthy node at each start.
  A fix needs a measure of progress that includes the reads of compactions.
