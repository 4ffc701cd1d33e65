# A replica returned to the full node that had given it up

- **Found by** model-run tests of [moves to a farther region](full-region-blocks-remote-writes.md), which caused it.
- **Cause.** The home region's controller does not know the backoff that the node's controller keeps, and a shard's reported size omits
  its log.
- **Fix.** A replica that moves only to be nearer needs another 256 MiB.
- **Test.** `replica_returns_from_a_farther_region_only_if_it_fits_with_its_log`.
