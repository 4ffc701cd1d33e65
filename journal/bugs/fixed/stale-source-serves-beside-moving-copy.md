# A stale sealed source served again while the current copy was moving

- **Found by:** reading, and then shown in the simulator.
- **Symptom:** A source missed its release. The database moved on, the first target's region was retired, and a further move began. The source then acknowledged a commit to its outdated copy.
- **Cause:** `reconcile_sealed_copy` compared the two only if the routed copy was at rest, and otherwise took it for lost.
- **Fix:** An exporting copy frees the source as a resident one does. While any other move of the database is unfinished, the source stays sealed, because that move may have activated a copy which no pointer reaches yet.
- **Test:** `sealed_source_of_a_lost_target_is_freed_while_a_later_copy_moves`.
