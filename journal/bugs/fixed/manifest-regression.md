# An overlapping backup rolled the manifest back

Found by model-run tests of backup and restore. Two runs on one location both succeeded, with last sequence numbers 20 and 120,
and a restore had 20. One late `PUT` of a single process did the same.

**Cause.** Each run overwrote `manifest.json` with its own copy, and a restore trusted its count of objects.

**Fix.** The manifest is now only a lower bound. Readers probe for the immutable objects that follow the counted ones. Everything
that a reported point needs is in such objects: the events, the settings and the time bound. The immutable `origin.json` names the
backup, so a late manifest of a deleted backup is ignored too.

| Rejected by reasoning | Reason |
|---|---|
| `If-Match` | The manual requires only `If-None-Match`, a server may ignore it silently, and a directory would need a lock that a paused process holds |
| Immutable `manifest-N` objects | They double the number of objects, and finding the last needs a listing or a search |

**Tests.** `late_write_of_an_earlier_manifest_loses_no_reported_point`, `followed_backup_fails_once_its_bucket_is_cleared`.

**Costs and limits.** Format version 2. One more read per manifest write. A restore needs 404 for a missing object. The loss of an
object that a rolled-back manifest does not count goes undetected until the next extension counts it.
