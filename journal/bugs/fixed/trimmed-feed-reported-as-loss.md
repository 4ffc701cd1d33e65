# A backup reported a trimmed feed as lost commits

- **Found by** reading the backup's check of its source's history.
- **Cause.** It took the time of the last trimmed event from the leader, but asked any replica whether the next event was trimmed too.
- **Fix.** It uses the `oldest_sequence` of the leader's refusal.
- **Test.** `trimmed_feed_is_not_reported_as_lost_commits_while_a_follower_lags`.
