# A sudden load on one database is refused until its read replicas have loaded

Found by model-run [measurements](../../measurements/popular-title.md), in which 80,000 to 100,000 calls were refused in 2 to 3 s.

- **Cause.** Read replicas start only once the load exists, and load from followers that it has saturated.
- **A failed fix.** Refused reads now count as work. The copies serve 2 s sooner, but the refusals hardly fall.
- **Possible fixes.** Let requests wait while the copies load, or let an operator pin read replicas.
- **The cost of waiting**, by reasoning. The router learns of the copies only about when the overload begins. It would also have to stop withholding credits, or the SDKs end
  their calls after `overload_timeout`. A load beyond the capacity of the copies would then be refused seconds late. It was not built.
- **Test.** `sudden_reads_within_the_capacity_of_the_read_replicas_are_not_refused` is expected to fail. It also checks that the same load later meets no refusal.
