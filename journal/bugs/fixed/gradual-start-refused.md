# Callers with a bounded concurrency are refused if they start gradually

**Fixed** by [credits](../../decisions/credits.md), which refuse a call only near its deadline. The text below describes `a86b05b0`.

**Open** for long waits. Found by model-run tests of the overload fixes.

- **Cause.** Three intervals of growth started an overload at any wait above 30 ms.
- **Partial fix.** A gateway starts none before requests wait for 250 ms. A slight overload therefore begins later.
- **What remains.** Until their number stops growing, callers with longer waits send exactly the requests of an overload, which must be refused after about 500 ms.
- **Tests.** `callers_that_start_gradually_*` in the router's `overload.rs`. The one with long waits is expected to fail.
- **No fix at the gateway.** Its requests and their times are identical in both cases until the last caller has started, so any rule refuses both or neither.
  A fix needs clients that declare their bound, or an overload that is refused only near the deadline.
- **A failed fix.** With `MIN_START_DELAY_US` at 1.1 s instead of 250 ms, the callers of the expected failure, who wait for 1 s, are not refused. But 9 of the 36 other overload tests that were run fail:
  the first refusal of a real overload comes after 1.8 s, refusals in the simulator take up to 1.7 s instead of under 1 s, and requests to many light databases wait for 3.1 s. Callers with longer waits would still be refused.
