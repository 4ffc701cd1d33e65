# With a `spec.json` of `08ba9a9b` and no floor, a restarted node refused every scoped token until the catalog returned

- **Found by** a model-run test of [the fix](kn23-revoked-token-works-after-upgrade.md) that caused it.
- **Symptom.** An old `init` had written the files, and only later programs had run the nodes. After a restart during an outage of the catalog, only the admin token worked.
- **Cause.** Such a node waits for a floor or for the catalog. This cluster has a complete log of fences, and so never gets a floor.
- **Fix.** The first such node that reads a complete log writes a marker to the catalog. A stored copy with it is later than every commit of those releases.
- **Rejected.** Nodes do not copy the start of the log, and their stored copies would lack it until the next snapshot. A floor of 1 would refuse the admin token on a node without a copy.
- **Cost.** One record, which `3fea47d4` copies and ignores. The first start of this program in such a cluster still needs the catalog.
- **Test.** `specification_of_an_earlier_release_needs_no_catalog_after_a_restart_without_a_floor`.
