# The checker gave one counter's deadline to another

- **Found by** `kuroshio verify` at `cb015e0d`, after 691 s. It is a bug of the checker.
- **Symptom.** A failed check returned a counter with a deadline at 8,306 ms, and the checker expected 8,337. The server was right: the bundle had committed at 8,150 with a TTL of 156.
- **Cause.** That bundle also added to another counter, which kept its deadline of 8,084 + 253 = 8,337 from an earlier commit. No subscriber had read the bundle's event before it was trimmed,
  so 8,337 was the only deadline known for its sequence number. A TTL start of 8,181 was within the permitted skew, and wrote no other deadline, so the checker preferred it.
- **Fix.** In the [order of the evaluations](checker-assumes-unseen-deadline.md), a deadline is known only if an answer shows it for the same key, at any sequence number, or the simulator has recorded it.
  The permitted evaluations are unchanged.
- **Test.** `deadline_that_one_counter_kept_is_not_assumed_for_another`.
