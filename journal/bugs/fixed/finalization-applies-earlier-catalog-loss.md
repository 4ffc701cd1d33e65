# The finalization made creations skip incarnations for a loss from before the upgrade

- **Found by:** a model-run test of upgrades, on real processes.
- **Symptom:** The catalog had been overridden under `3fea47d4`. After `cluster finalize`, each new name had incarnation 1,000,000, so it refused plain string ids, and the tokens that were issued for it before.
- **Cause:** The [count of losses](lost-incarnation-is-issued-again.md) came from the catalog's whole term and sequence number.
- **Fix:** The finalization stores the count so far in a counter of the catalog, and creations subtract it. No node copies the counter, so a catalog that resumes from before it skips too many incarnations, and never too few.
- **Costs:** A loss at version 7 stays unprotected after the finalization, as it was before. After any loss, a creation takes one more read. A cluster that is already finalized keeps its offset.
- **Test:** `only_a_loss_after_the_finalization_skips_incarnations`.
