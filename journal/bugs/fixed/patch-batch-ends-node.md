# One batch of valid patches ends a node, and its retry ends the next

Found by a model-run test of access and limits.

- **Symptom.** One batch of 1,000 commits, each with four increments at depth 63 of a 260 KB document, blocked the shard's loop until the watchdog ended the leader. The retry
  ended the next one.
- **Cause.** A turn counted a bundle as 1 plus its writes, whatever the stored documents. The count started anew for each database, and a turn visited all of them. A patch also
  scanned its document again at each level, moved all later elements of an array for an insertion, and decoded a long field name for every comparison.
- **Fix.** [One meter of work, and three queues](../../decisions/bounded-turns.md). A patch is charged by its document before it is fetched. The scanner records the ends of
  nested containers, members are held in blocks of 1,024, and a name is decoded once. Such a bundle takes 13 ms instead of 160.
- **Failed attempt.** With turns bounded, 1,000 databases with one committing bundle each still delayed another tenant by 4 to 8 s: the prefetched documents of the waiting
  bundles filled the memory in flight. The prefetches of a shard now share one limit, which includes the unfinished ones.
- **Result.** Another tenant's slowest commit took 76 ms, 157 ms with the load on 100 databases, and 166 to 226 ms on 1,000. One run each, on a busy machine.
- **Cost.** See the decision. While fetched rows fill their share, a bundle fetches its large values only at its evaluation.
- **Regression tests.** `turn_evaluates_few_maximal_patches_whether_or_not_they_commit`, `deferred_bundles_fetch_their_documents_one_after_another`, `documents_of_waiting_bundles_leave_memory_for_other_databases` and the rest of
  `bounded_turns.rs`; `deep_pointer_scans_a_document_a_few_times`.
