# A future UUIDv7 executed again after a restore by the first release

Found by model-run tests of backup and restore. `26ebd78` restored a database under its own name. After the upgrade, a backup and
a restore of it executed a request from a fast clock again.

**Cause.** That restore left only the deleted database's record of the id, which backups omit.

**Fix.** That release started a restore 2^40 above its backup, and later ones start above 2^50. In such a database, the deleted
one's future ids are exported with an unknown outcome, since the restore may have ended before them. A load records that as a
rejection on a reserved key, which clients see as `request_id_expired` and later backups export again. Exporting the original
outcome could report a lost commit as committed.

**Tests.** `future_id_stays_occupied_after_a_restore_by_the_first_release`.

**Costs and limits.** A backup that an earlier release began from such a database lacks the id, so the upgrade step is a backup in
a new location. A restore by `26ebd78` of a source above 2^50 is not recognized.
