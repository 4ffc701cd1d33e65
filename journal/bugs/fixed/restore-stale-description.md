# Restores failed with a false error while one node was cut off

Found by model-run tests of backups.

**Symptom.** Most restores under a deleted name reported that the database exists, or that another process had replaced it.

**Cause.** A node that reached neither the shard nor the catalog described the database from its stale copy, and `restore` decided from that.

**Fix.** Such a node [answers `unavailable`](description-of-deleted-database.md), which also protects the `db` commands and both SDKs.
`backup`, `restore` and `import` accept only a description that has the leader's sequence number.

**Test.** `description_requires_the_confirmation_of_the_shard_or_the_catalog`.
