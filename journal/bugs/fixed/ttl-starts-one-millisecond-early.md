# A TTL counts from 1 ms before its request

Found by the simulator as seed 53000984 at `30380077`, in one of 3,000 runs.

- **Symptom.** The checker reported `EarlyExpiry`: the `ttl_ms` of sequence 46 counted from at least 1 ms before its request was sent.
- **Cause.** `Estimate::convert_reading` rounded `wall_ms` and `pending_step_ms` down separately. If a node's time was a fraction of a millisecond behind its wall clock, their sum was 1 ms before that clock.
- **Fix.** The sum is rounded once. The seed passes with only this change to the clock; its trace was not compared.
- **Cost.** None.
- **Test.** `later_time_is_never_before_the_wall_clock` in `node_clock/estimate.rs` fails without the fix.
