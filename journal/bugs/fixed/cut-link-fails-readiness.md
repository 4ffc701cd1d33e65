# A cut link between two regions made healthy nodes fail `/readyz`

Found by a model-run test.

- **Symptom:** From 42 s after the cut, 2 or 3 of the 6 nodes of those regions answered 503, and every 32 s others took their turn.
- **Cause:** The reports of the other region arrived on a detour. So the controller took the member that the leader could not reach for stalled, and replaced it with another node of that region, without end. Each opened an empty replica.
- **Fix:** The controller regards no member as stalled in a region that it reaches on a detour.
- **Rejected:** Excusing such replicas in `/readyz`. A replica counts as damaged until that check passes, so an operator could restart the next voter too early.
- **Limits:** The shard has two voters until the cut ends. A node beyond the cut that restarts meanwhile is not ready until then.
- **Test:** `controller_assigns_no_replica_beyond_a_cut_between_regions`.
