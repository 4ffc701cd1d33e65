# A lost versionstamp passes a check once in 65,535 times

- **Found by:** the design of [named histories](../../decisions/named-histories.md).
- **Symptom:** All voters resume from machine images, and no watermark shows that. The new history writes a key under the number of a lost write, in an epoch with the same random id. A check on the lost versionstamp passes.
- **Cause:** A versionstamp has 10 bytes, as Deno KV requires, and 16 of its bits are free.
- **Not fixed:** The nodes cannot tell this from a restart. A skip of numbers at each restart would break the promise of a feed without gaps, and a [lineage](../../decisions/lineages.md) does not help, because the client's evidence is only those 16 bits.
- **Test:** `versionstamp_of_an_unnoticed_loss_fails_its_check_in_an_epoch_with_the_same_id`, an expected failure.
