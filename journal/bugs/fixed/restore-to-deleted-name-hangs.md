# A restore to a deleted name never uploads its request ids

Found by `backup_after_corrected_clocks_restores_with_its_request_ids`, before a release had it. That test hung in 24 of 24 concurrent runs, and rarely alone.

**How it showed.** `restore` stayed silent, and its database incomplete, if the name had been deleted and the backup had the record of a UUIDv7 from more than 1 s before the restore. A backup has such a record if a client's clock was fast, or after a correction of the cluster's clocks.

**Cause.** A gateway looks up a UUIDv7 that precedes the creation of a later incarnation, to keep a delayed commit out of it. A record upload has such an id. An incomplete database answers each lookup with `unavailable`, so the client repeated the upload.

**Fix.** `Binding::for_operation` does not bind a bundle of a load by the time of its id. The shard accepts it only during that load. The fix is in the gateway, so it also serves earlier command lines.

**Test.** `restore_to_a_deleted_name_keeps_request_ids_from_before_the_deletion`.
