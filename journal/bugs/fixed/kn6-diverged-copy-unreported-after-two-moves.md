# A diverged copy was not reported after the other had moved twice

- **Found by:** a model-run test of the known caveats, on real processes.
- **Symptom:** Both sides of a lost move had commits. After two further moves of one side, `status` never named the database, and 100 of 115 additions were unreachable.
- **Cause:** The generations of two histories were compared.
- **Fix:** The lineage, which moves carry along, decides. See [the comparison of copies](../../decisions/lineages.md).
- **Test:** `diverged_copy_is_reported_after_the_other_has_moved_twice`.
