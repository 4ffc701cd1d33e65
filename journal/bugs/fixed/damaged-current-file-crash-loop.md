# A flipped bit in `CURRENT` made every start fail

Found by model-run tests of storage.

**Symptom.** When `CURRENT` named a manifest that did not exist, each start exited with an I/O error, and the node was never repaired.

**Cause.** RocksDB reports the missing file as an I/O error, and only the existence of `CURRENT` was checked.

**Fix.** In [the check of the manifest](torn-manifest-after-power-loss.md), an invalid name or a missing manifest is corruption. Related changes:

- `create_if_missing` is off once `CURRENT` exists. RocksDB takes a failed `access` for a missing file, which quarantined intact data.
- A `corruption.txt` that is not valid UTF-8 no longer counts as absent.
- An interrupted quarantine continues in the same directory. It used to divide the log and the store among two.

**Tests.** `every_flipped_bit_is_corruption_and_changes_no_file`, `missing_manifest_is_corruption`, and those of `data_directory`.
The failed `access` has no test.
