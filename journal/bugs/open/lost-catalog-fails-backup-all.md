# With a lost catalog, `backup --all` fails and `db list` only retries

- **Found by:** a model-run test.
- **Symptom:** All voters of the catalog are lost, and `force-recovery --accept-data-loss` has [permitted reads](../fixed/override-without-catalog-locks-databases.md). `backup NAME` works.
  `backup --all` retries for `--timeout-s` and exits with 1, `db list` only retries, and the backups have no tokens.
- **Cause:** Only the catalog proves that a list of databases or tokens is complete. A gateway does not know that the catalog was declared lost.
- **Measured:** With `--timeout-s 15`, `backup --all` had stored the surviving database, from the node's copy of the catalog, before it failed. In a new cluster, `restore --all` restored it and then exited with 1,
  because the backup has no list of the databases. `restore --source` exited with 0.
- **Not built:** A success without the catalog. It would report a backup as complete that lacks the databases of every lost shard, and tokens from an outdated copy may be revoked.
- **Changed:** The runbook has these steps. It also says that [the databases accept commits before `cluster finalize`](../fixed/image-before-finalization-skips-route-confirmation.md).
- **Test:** `tests/known-issues/lost-catalog-fails-backup-all.py`, which is expected to fail.
