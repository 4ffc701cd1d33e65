# A feed position of one database is accepted by another database of its shard

Found by a model-run test. `tests/known-issues/position-accepted-by-other-database.mjs` shows it. No fix has been tried.

**Kind:** other promise. The consumer gets no error, and applies the events of one database to the state of another.

**Promise:** A41: a position "gets `feed_trimmed` in another database or history". api.md: "If the database has lost the event, or is another database, the answer is `feed_trimmed`."

**Trigger:** plain use, but it harms only a consumer that mixes up its stored positions, which this check is meant to detect. One `/v1/batch` commits to several databases that have the same sequence number, as when tenants are provisioned together.

**Expected and actual:** expected `feed_trimmed` for all 132 polls with another database's position. Actually up to 36 got 200 with events. Databases of one shard had identical positions, such as `2-1a2fcb481cd-d16a`.

**Repeats:** 3 of 3 runs; control (commits 20 ms apart) 0 of 3.

**Cause:** `FeedPosition::from_event` (`kuroshio-proto`) uses only the sequence number, the commit time in ms and the epoch id. `Context::epoch_id` belongs to the shard, so all of its databases share it. Also, a database without an event has an unknown history id, which `matches_position` accepts for any position: `after=0-1-0001` returned its events.

**Fix:** put the database id, or a random id from its creation, in the position's text. Compare it at the gateway, also at `initial_sequence`.
