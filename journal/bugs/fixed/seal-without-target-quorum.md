# A resumed move could seal an idle database toward a target without a quorum

- **Found by** model-run tests of replication, by reading. The database would be unavailable until the target returned.
- **Cause.** With a complete copy no chunk precedes the seal, and the target's leader answered the repeated `BeginImport` from its memory.
- **Fix.** That answer passes a read barrier. A target can still fail just after it, as `docs/operating/moves.md` says.
- **Test.** `target_reports_a_complete_copy_only_with_a_quorum`.
