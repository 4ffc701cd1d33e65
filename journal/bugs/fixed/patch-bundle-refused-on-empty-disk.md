# A small bundle of patches or claims got `disk_full` on an empty disk

- **Found by** a model-run test.
- **Symptom.** 1,000 patches of tiny documents needed 1 GB of unreserved space, and 1,000 claims 8.5 GB.
- **Cause.** The reservation added the bounds of the mutations, and ignored the limits of a whole bundle.
- **Fix.** The sums for the disk, the record and the size quota respect those limits: 1 MiB of patched documents, 1 MiB of claimed keys, 10,000 taken entries and 64 MiB of output.
- **What remains.** 1,000 scores still reserve up to 270 MB until they are evaluated, because each may split nodes of its set.
- **Test.** `bundle_reserves_no_more_than_the_limits_of_one_evaluation_permit`.
