# Callers with a bounded concurrency are refused if they start gradually

**Open** for long waits. Found by model-run tests of the overload fixes.

- **Cause.** Three intervals of growth started an overload at any wait above 30 ms.
- **Partial fix.** A gateway starts none before requests wait for 250 ms. A slight overload therefore begins later.
- **What remains.** Until their number stops growing, callers with longer waits send exactly the requests of an overload, which must be refused after about 500 ms.
- **Tests.** `callers_that_start_gradually_*` in the router's `overload.rs`. The one with long waits is expected to fail.
- **No fix at the gateway.** Its requests and their times are identical in both cases until the last caller has started, so any rule refuses both or neither.
  A fix needs clients that declare their bound, or an overload that is refused only near the deadline.
