# A followed backup of a moving database stopped during an outage of the catalog

Found by model-run tests of the tools. The database kept committing and trimmed its feed, so the backup could never be extended.

**Cause.** The feed reader queues events only after a description has confirmed the database's identity. The description of a moving
database [needs the catalog](description-of-deleted-database.md), and no move is recorded as ended without it.

**Fix.** With the gRPC field `allows_stale_record`, a gateway answers from its copy if the leader confirms the incarnation. `backup` sets it
after 2 s without an ordinary description, for the rest of that pass. The probe of a region always sets it. Stored settings have a version, so a stale
record never replaces a later one. Only buffering the events would have ended after 256 MiB.

**Tests.** `backups_of_a_moving_database_continue_without_the_catalog`, `stale_record_is_described_only_on_request_and_for_the_same_database`.

**Costs.** During such an outage each pass takes 2 s longer, and its points may have the earlier settings and placement.
