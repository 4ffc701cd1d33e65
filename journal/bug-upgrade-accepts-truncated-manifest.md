# The first start after the upgrade accepts a truncated `MANIFEST`

**Open.** It remains after [the check of the manifest](bug-torn-manifest-after-power-loss.md). `truncated_manifest_of_an_earlier_version_is_corruption` shows it.

- **Effect.** The store opens at an earlier flush, and RocksDB deletes the later table files. A replica whose log no longer reaches that flush needs its peers.
- **Why it stays.** Earlier releases recorded no synced length. RocksDB syncs a table file before it appends its record, so a power loss during a flush leaves the same files:
  a short last record and an unlisted table. Treating those as corruption would quarantine intact data, on all replicas at once after a common power loss.
