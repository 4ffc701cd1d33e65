# A restore or first backup that ran across a loss of commits reported success with wrong data

- **Found by** model-run tests of the operator's tools.
- **Symptom.** After `force-recovery --accept-data-loss`, a restore served 147 of 210 keys, and a backup held half of a lost payment.
- **Cause.** Both commands outlast the outage. A load forgot its acknowledged bundles, and a scan never compared its pages with the feed.
- **Fix.** Each bundle of a load adds to a counter that the last one checks and deletes. The bundles of request ids change no key, so they are
  repeated until two counted bundles of one term enclose them. A first backup reads its feed objects back, and requires each page's point in them.
- **Tests.** `load_fails_if_the_shard_has_lost_its_commits`, `page_whose_point_is_not_in_the_feed_is_refused`.
- **Rejected.** Detecting repeated sequence numbers: the removal of expired keys can take the lost ones.
- **Cost.** Two more commits per 128 request ids. A first backup of a busy database reads the feed of its scan once more.

## A loss between the last bundle and the opening

- **Symptom.** The first fix found it only afterwards: the command failed, but the database was open without some of its rows.
- **Cause.** The opening is a change of settings, which the catalog sends until the shard confirms it, also across a loss.
- **Fix.** The opening is a `LoadEnd`, which names the term in which the counter was checked. In any other term the shard keeps the database
  incomplete, and the command checks again. It is encoded as a load id, so no stored format changes. A change of settings that skips a
  revision ends no load either. `finishes_load`, which earlier releases send, stays unconditional.
- **Tests.** `load_stays_incomplete_if_commits_are_lost_after_its_last_bundle`, `load_ends_only_in_its_term_and_with_its_horizon`,
  `update_after_a_lost_end_keeps_the_database_incomplete`.
- **Cost.** One more commit per load. A description of a database that is being opened needs its shard.
