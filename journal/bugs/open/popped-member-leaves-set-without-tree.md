# A popped member's row leaves a set without a tree

Seen in 2 of 3 runs of a model-run load on small ranked sets. It has no test, and no fix has been tried.

- **Symptom.** One bundle popped one entry of a set into another prefix, and purged the source's `"$member"` and `"$rank"` rows. It committed. Lists of the destination were then empty, or got `conflict`.
- **Cause** (not traced). The evaluator permits a bundle that removes the whole source, and probably does not require that the destination gets all its rows.
