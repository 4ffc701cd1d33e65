# A queue that had filled the size quota could not be drained with `claim`

- **Found by** model-run tests of a newcomer's use. Producers filled `max_size_bytes` while the consumers were down, and all later claims got `quota_exceeded`.
- **Cause.** A claim lengthens each key by 26 bytes, and only the acknowledgment after it frees space. Claims also had no margin for their request records.
- **Fix.** If a bundle grows the database only by the keys that its claims and pops move, it may use 1.5 margins above the quota. The string ids of rejected producers can fill
  the first margin, and acknowledgments need the rest of the second. At `max_request_bytes`, such bundles likewise get half of the margin of removals.
  At the disk reserve they had the priority of pops already.
- **Rejected.** Not counting the growth at all: claims and pops could lengthen every key to 2,048 bytes.
- **Cost.** Rows can exceed `max_size_bytes` by 3/32 of it, or by 1.5 MiB.
- **Tests.** `queue_is_drained_when_entries_have_filled_the_quota_and_string_ids_its_margin`, `relocations_stop_at_their_margin_and_leave_room_for_acknowledgments` and
  `relocations_use_half_of_the_margin_of_removals_beyond_the_limit` in `kuroshio-pipeline`.
