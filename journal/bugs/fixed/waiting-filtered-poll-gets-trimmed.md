# A change of settings ends a caught-up long poll with `feed_trimmed`

Found by a model-run test.

- **Symptom.** A poll with `omit_empty` waited for longer than the feed's retention. After a change of the quota, its event arrived as 410.
- **Cause.** When the node's shared window could not serve the page, `Subscription::read_page` asked the shard from the poll's original position, and so discarded the omitted events that it had passed.
- **Fix.** It continues from the last omitted event, which the shard verifies. Streams and watches use the same code.
- **Test.** `change_of_settings_keeps_the_progress_of_a_filtered_poll` in the gateway fails without the fix.
