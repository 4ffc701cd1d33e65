# A lost versionstamp passes a check once in 65,535 times

- **Found by:** the design of [named histories](../../decisions/named-histories.md).
- **Symptom:** All voters resume from machine images, and no watermark shows that. The new history writes a key under the number of a lost write, in an epoch with the same random id. A check on the lost versionstamp passes.
- **Cause:** A versionstamp has 10 bytes, as Deno KV requires, and 16 of its bits are free.
- **Not fixed:** The nodes cannot tell this from a restart. A skip of numbers at each restart would break the promise of a feed without gaps, and a [lineage](../../decisions/lineages.md) does not help, because the client's evidence is only those 16 bits.
- **Second review:** The conclusion holds as long as a versionstamp begins with its sequence number, which the API promises. The two histories then have 65,535 versionstamps for one number, and the resumed nodes have no
  input that depends on which the lost one has used. Two means would lower the rate without removing it, and neither was built:
  - A new epoch could avoid the id of the last epoch on its disks. That covers an image of a running leader, but not a lost history with an election of its own.
  - An id from the clock would differ for 18 hours. But it would collide far more often than a random one if the clocks went back with the images.
- **Test:** `versionstamp_of_an_unnoticed_loss_fails_its_check_in_an_epoch_with_the_same_id`, an expected failure.
