# A sudden load on one database is refused until its read replicas have loaded

**Fixed** by [credits](../../decisions/credits.md), which refuse a call only near its deadline. The text below describes `a86b05b0`.

Found by model-run [measurements](../../measurements/popular-title.md), in which 80,000 to 100,000 calls were refused in 2 to 3 s.

- **Cause.** Read replicas start only once the load exists, and load from followers that it has saturated.
- **A failed fix.** Refused reads now count as work. The copies serve 2 s sooner, but the refusals hardly fall.
- **Possible fixes.** Let requests wait while the copies load, or let an operator pin read replicas.
- **A second failed fix.** A gateway refused no read in the first 3 s of a database's queue. In the simulator, the refusals of this load fell from 1,748 of 17,992 to 0, and its p99 rose from 423 to 652 ms. A wait of 1.5 s did the same.
  But the router cannot know whether the copies will suffice. With 3 s, two tests of a real overload failed: of 6,000 scans none was refused, 477 and 489 failed at their timeout, and the p99 of the others was 5 s.
  The router would also have to stop withholding credits, or the SDKs end their calls after `overload_timeout`. That part was not built.
- **Test.** `sudden_reads_within_the_capacity_of_the_read_replicas_are_not_refused` is expected to fail. It also checks that the same load later meets no refusal.
