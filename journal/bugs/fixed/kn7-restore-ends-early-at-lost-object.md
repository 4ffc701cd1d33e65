# After a rollback of the manifest, a restore ended at a lost object

Found by model-run tests of the known bugs. The restore had 10 of 40 commits, and the next extension wrote other events under the lost index.

**Cause.** The first missing object was the end of the backup, although later ones existed.

**Fix.** Loading a manifest probes the receipt, the next 16 objects, and those at powers of two up to 4,096. That also covers the backups of earlier releases, which have no receipts. With a target, the damage fails only the points that need the rest.

**Costs.** 25 concurrent probes at the start of each command.

**Tests.** `lost_object_is_named_although_the_manifest_does_not_count_it`.
