# `force-recovery` ignored a replica that waited only for its remote watermark

- **Found by** a model-run test of consensus.
- **Symptom.** The command answered that no node waits, although the runbook prescribes it for that state.
- **Cause.** Its diagnosis never examined `missing_evidence`. In small clusters each node also waited in another shard, which hid that.
- **Fix.** A replica that lacks its remote watermark or a confirmation counts as waiting.
- **Test.** `replica_waits_for_evidence_although_every_voter_runs`.
