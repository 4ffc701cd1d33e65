# A popped member's row leaves a set without a tree

Found by a model-run test, in 2 of 3 runs of a load on small ranked sets.

- **Symptom.** One bundle popped one entry of a set into another prefix, and purged the source's other rows. It committed. Lists of the destination were then empty, or got `conflict`.
- **Cause.** The evaluator required only that the bundle removes the whole source. Nothing required that the destination gets all of it.
- **Fix.** A pop that gives a set's row the key of another set's row must itself remove the whole set. Rows may still move to ordinary keys.
- **Cost.** A set can no longer move in two pops, one for its members and one for its tree. One pop of its prefix does the same.
- **Test.** `part_of_a_set_may_not_become_another_set` in the pipeline fails without the fix.
