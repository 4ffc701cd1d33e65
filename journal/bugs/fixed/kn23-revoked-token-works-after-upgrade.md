# A token that an earlier release had revoked worked just after the upgrade

- **Found by** reading the design of [the fences](../../decisions/token-fences.md).
- **Symptom.** A node on a disk from before a revocation by `08ba9a9b` accepted the token until its shards had the floor.
- **Cause.** A shard without fences granted leases, although that release had recorded none.
- **Fix.** After a start, a node whose `spec.json` is from such a release answers `unavailable` to scoped tokens until its copy has reached a floor from a lease, or the state that it has read from the catalog.
- **Cost.** At the first start after that upgrade, a region serves scoped tokens only once it has reached the catalog. Later starts wait for one lease.
- **Test.** `old_disk_of_an_earlier_release_accepts_no_token_before_the_floor`.
