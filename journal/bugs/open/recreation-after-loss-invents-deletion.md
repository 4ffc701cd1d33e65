# After a loss of the catalog, a recreation makes a backup record a database that never existed

- **Found by:** a model-run test of backups after an accepted loss.
- **Symptom:** A database from before the loss is deleted and created again. A complete backup warns that it lacks a database, and `restore --all --time` fails for a time between the two.
- **Cause:** The incarnation goes from 0 to 1,000,001, and `DatabaseRecord::get_deleted_incarnation` lists 1,000,000.
- **Not fixed:** The record needs its predecessor, which changes its format. A guess from the remainder would hide a database 1,000,000 that did exist, and turn a refusal into a wrong restore.
- **Test:** `tests/known-issues/recreation-after-loss-invents-deletion.py`.
