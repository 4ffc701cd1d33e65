# Commits were refused after wrong clocks were corrected

- **Found by** model-run tests of reported faults.
- **Symptom.** All clocks were a day ahead for 11 s. Afterwards every new UUIDv7 got `request_id_expired`, even in a new database.
- **Cause.** The shard's time never decreased within an epoch, and every batch raised the horizon to that time minus the retention.
- **Fix.** The shard's time follows the clocks back. The horizon follows it only in small steps; otherwise it passes just the ids that were refused or are
  due for trimming, which is all that safety needs. A lookup of an old id commits such a horizon first. Nodes dated their own ids by a
  commit time that does not return, and now use their wall clock if the database of reports accepts an id from it.
- **Tests.** `fresh_ids_commit_after_all_clocks_were_ahead_and_earlier_ids_never_execute`, `estimate_of_the_commit_time_returns_with_the_corrected_clocks`.
- **Rejected.** A horizon that stops at the newest recorded id: one KV Connect write during the fault carries the wrong time and defeats it.
- **Mistake.** A horizon from a lookup or a maintenance run first shared a batch with bundles, and could exclude one of them. The pipeline's model test found it.
- **Cost.** A database that was idle for a minute needs two maintenance runs to trim its records.
- **Remaining.** A commit time never decreases, so nothing expires in a database that committed during the fault until the clocks catch up. If the fault
  outlasts the retention and ids carry the wrong time, their trimming raises the horizon past the correct time. Accepting the ids in between would
  need a stored set of intervals instead of one horizon, and was not built.
