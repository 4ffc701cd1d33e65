# A move's source on machine images acknowledged commits that vanished

- **Found by:** a model-run test of the known caveats, on real processes.
- **Symptom:** The former home started on images from before the move, without an override. Its gateways committed 20 bundles under the old route, which no read or report showed afterwards.
- **Cause:** That of [the accepted loss](resumed-source-commits-vanish-unreported.md).
- **Fix:** The same. The comparison uses random epoch ids, so it needs no skipped numbers.
- **Test:** `commit_to_the_resumed_source_of_a_finished_move_is_reported`.
