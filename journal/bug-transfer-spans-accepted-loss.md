# A restore or first backup that ran across a loss of commits reported success with wrong data

- **Found by** model-run tests of the operator's tools.
- **Symptom.** After `force-recovery --accept-data-loss`, a restore served 147 of 210 keys, and a backup held half of a lost payment.
- **Cause.** Both commands outlast the outage. A load forgot its acknowledged bundles, and a scan never compared its pages with the feed.
- **Fix.** Each bundle of a load adds to a counter that the last one checks and deletes. The bundles of request ids change no key, so they are
  repeated until two counted bundles of one term enclose them. A first backup reads its feed objects back, and requires each page's point in them.
- **Tests.** `load_fails_if_the_shard_has_lost_its_commits`, `page_whose_point_is_not_in_the_feed_is_refused`.
- **Rejected.** Detecting repeated sequence numbers: the removal of expired keys can take the lost ones.
- **Cost.** Two more commits per 128 request ids. A first backup of a busy database reads the feed of its scan once more.
- **Limit.** A loss between the last bundle and the opening is found only afterwards. The command then fails, but the database is open.
