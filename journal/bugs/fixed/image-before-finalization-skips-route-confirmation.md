# A source on images from before the finalization committed to a moved database

- **Found by:** a model-run test.
- **Symptom:** At cluster version 8, `--accept-data-loss` resumed a move's source from images of version 7. It served an outdated strong read and a commit.
- **Cause:** [The confirmation of routes](overridden-source-commits-to-moved-database.md) depended on the cluster version in the node's copy of the catalog, which was as old as the shard.
- **Fix:** Below version 8, the database refuses requests and gets no batch until the catalog has answered. The missing skip of its sequence numbers is then the durable mark, so no format changes.
  A catalog that is itself below version 8 confirms every route.
- **Costs:** An overridden shard needs the catalog once also before `cluster finalize`. If the operator [declares the catalog lost](override-without-catalog-locks-databases.md) at such a version,
  the databases accept commits too, because no flag can be stored and a read may need a batch for an expiry.
- **Test:** `database_awaits_the_catalog_after_a_loss_although_the_known_cluster_version_is_7`.
