# The retirement of a move's source lost a database whose target had a complete copy

- **Found by:** a review of the known caveats.
- **Symptom:** The source's region was destroyed after the target had caught up, and before its activation. `retire-region` discarded the copy, and listed the database as lost.
- **Cause:** Only the last chunk had the source's descriptor, without which the records cannot be served.
- **Fix:** Each chunk that ends with the source's latest batch has its descriptor. The records are then exactly that state, and the target stores the descriptor with them. Once the source is lost, the catalog sends `ForceActivation`. In one batch, the target takes that descriptor, skips 2^32 sequence numbers and trims its feed. `retire-region` names the database, because it may lack the source's last commits.
- **Rejected:** An activation by the target's own driver. The source may have aborted that move, and a later one may have taken the database elsewhere. Only the catalog knows that, or a deletion.
- **Costs:** A descriptor in each small chunk near the seal, and in the target's batch for it.
- **What remains:** A target whose last chunk is a page of the snapshot, or an earlier part of the log, has no state of the database, and is discarded. So is every import before cluster version 8.
- **Test:** `target_serves_without_its_source_once_it_has_caught_up`, which replaces a test that required the loss, and `target_of_a_lost_source_has_whole_commits_and_none_of_a_deleted_database`. The simulator's audit of moves requires that such a target has the records and the last event of one state that the source committed.
