# A node on an old disk was ready without a later shard

- **Found by** model-run tests of replication.
- **Symptom.** While the catalog was down, three members got old disks, each after the previous one was ready. They founded their
  shard again, and its database was gone.
- **Cause.** Readiness accepted a copy of the catalog of any age, and a founder without state could lead a shard that already had
  commits.
- **Fix.** A node verifies its topology with the catalog or the control shard before it is ready. A record that has left the state
  `Founding` counts as a watermark.
- **Tests.** `node_on_an_image_from_before_a_founding_is_ready_only_with_that_replica`,
  `founders_on_images_from_before_the_founding_do_not_found_the_shard_again`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
