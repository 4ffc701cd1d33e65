# A region on machine images accepted a revoked token although it reached a region that knew the revocation

- **Found by** a model-run variant of [the open bug](../open/images-revive-revoked-token.md) with three regions.
- **Symptom.** One region started on images from before the revocation while the catalog's region was down. In 3 of 5 runs a node served the token for 6 to 7 s, although the third region ran and had the fence.
- **Cause.** A node merged only the fences of the shards that granted its lease, which are its own region's or random ones. Its shards resumed before it had copied the catalog from the third region.
- **Fix.** Until the catalog has verified its copy, a node that has started merges the fences of each other region's control shard once. It begins after 1 s, and the shards wait at least 3 s.
- **Cost.** Up to three small requests per second from such a node.
- **Limit.** A region that answers only after the shards have resumed leaves the open bug until then.
- **Test.** `region_on_images_has_the_fences_of_a_third_region_before_its_shards_resume`.
