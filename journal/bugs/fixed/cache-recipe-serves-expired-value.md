# The cache recipe served a value for 5 s after its TTL had ended

- **Found by** model-run tests of the SDKs, on an idle cluster.
- **Cause.** The recipe relied on the feed, which shows an expiry or a purge only when a system bundle removes the key.
- **Fix.** An item ends at its deadline. While the feed advances, a background read compares the versionstamps of the items once per second, which bounds the
  lag of a purge.
- **Rejected.** A maximum age of an item, which would turn most hits of a rarely read setting into misses. Purged ranges in feed events, which would change the protocol.
- **Cost.** One read of the cached settings per second while the database has commits. The deadline depends on the local clock; if that is slow, the feed still ends the item.
- **Tests.** "the settings cache serves no value after its deadline" and "the settings cache notices a purge whose removals the feed does not show yet" in `examples/recipes.test.ts`.
