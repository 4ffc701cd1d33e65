# `retire-region` announced the return of a database whose source was lost

- **Found by** a model-run test.
- **Symptom.** It printed "A database that was moving to region X returns…" although every lost database had been moving from X.
- **Cause.** The catalog's list of moving databases had no direction.
- **Fix.** The list has the field `outgoing`, and the message needs a lost database that is not in it. A node of an earlier release omits the field, so the message then still appears.
- **Test.** `retire_and_get_home` in the simulator's `lost_regions.rs` checks the field for both directions.
