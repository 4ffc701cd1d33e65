# A `delete_range` of an empty range made a low disk refuse all deletes and pops

- **Found by** model-run tests of the [fix that lets range deletions remove expired keys](expired-keys-cannot-be-deleted.md). No release had this bug.
- **Cause.** Any range deletion resumed the removal of 10,000 expired keys anywhere in its database. With small keys, that used up what removals may write below the reserve.
- **Fix.** A committed deletion grants only its own range, whose rows the maintenance scans, 250 per run. It removes no more keys than it would if they were live.
- **Cost.** That scan reads the values. A deletion that does cover 10,000 small keys can still use up the limit, whether or not they have expired.
- **Test.** `range_deletion_on_a_low_disk_removes_only_the_expired_keys_of_its_ranges`.
