# A gateway that missed a deletion refuses a UUIDv7 from after it

- **Found by:** a model-run test of [an earlier fix](../fixed/delayed-uuid-commit-writes-successor.md).
- **Symptom:** An id is generated after a deletion, and over 1 s before the next creation. A gateway that started after the id's time answers `incarnation_required`, and other gateways commit.
- **Cause:** A gateway knows when it learned of the deletion, and the shard knows only the time of the creation.
- **Fix:** The descriptor keeps the revision and the commit time of the latest deletion, through the next creation and through moves. A gateway asks for it before it refuses an id, and admits one that is not earlier. It uses that time only if the deletion is of the directly preceding incarnation, because a lost database may have been deleted later.
- **Costs:** Up to 17 bytes in each batch of a recreated database, and one more trip to the shard for an id from before the creation. A deletion before cluster version 8 has no such time, so its name keeps the earlier rule.
- **Test:** `gateway_that_has_missed_a_deletion_refuses_only_the_uuids_from_before_it`.
