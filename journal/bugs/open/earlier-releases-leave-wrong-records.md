# Copies and backups that earlier releases made of their own restores have wrong request records

Found by model-run tests of the known bugs. Both cases need a database that `08ba9a9b` or earlier restored. The current release copies such a database correctly.

| Case | Why it is not fixed | Test |
|---|---|---|
| A copy that `3fea47d4` restored returns [invented outcomes](../fixed/kn14-retry-after-restore-loses-outcome.md) for string ids | It stored them as real outcomes of empty bundles, in a database with a creation time. Hiding them would hide the real ones of every restored database | `tests/known-issues/copy-keeps-invented-outcomes.py` |
| An earlier release's backup of a database that `26ebd78` restored above sequence 2^50 [lacks UUIDv7s from fast clocks](../fixed/kn18-future-id-after-first-release-restore.md), so a retry executes again | The files lack the ids, and do not show which release restored their source. Refusing them would refuse the backup of every restored database | `tests/known-issues/earlier-backup-lacks-future-id.py` |
