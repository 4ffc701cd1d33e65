# A new database was replaced by another tenant's lost one

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** The catalog lost a creation that followed a deletion. A second tenant got the name, and after an election its token read the first tenant's rows.
- **Cause:** The search for stray copies ignored tombstones. The second creation then had the same incarnation and last event as the first, so it yielded to it.
- **Fix:** A stray copy of a later incarnation replaces a tombstone. A copy yields only to one with its creation id. If the name was created again first, `status` reports both, and a selection of the earlier one raises its incarnation. See [the comparison of copies](../../decisions/lineages.md).
- **Test:** `rollback_at_every_step_of_a_creation_keeps_the_tenants_apart`.
