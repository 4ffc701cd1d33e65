# The checker reported the early expiry of a key that was never written

- **Found by** simulator seed 306966 at `a56f3969`. It is a bug of the checker.
- **Cause.** A bundle set a key with a deadline just before the commit time, which a fast leader clock had advanced, and then deleted a range
  with that key. The leader correctly deferred the deadline, so the deletion removed the key, and the log held no deadline. The outcome is
  the same without the deferral, and the checker chose that evaluation, in which the expired key remains.
- **Fix.** Of the evaluations that explain the known deadlines equally well, those that write the fewest others come first. The simulator
  knows every deadline in the log, so an early one that was written is still reported.
- **Test.** `deadline_that_nothing_shows_is_not_assumed_to_be_written`.
