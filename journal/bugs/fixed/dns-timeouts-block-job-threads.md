# While DNS was silent, an open status page stalled the databases that its node led

- **Found by** model-run tests of the operator's tools.
- **Cause.** The status survey dials every node, and each lookup blocked one of the 64 threads that also run evaluation and reads.
- **Fix.** Lookups run on threads of their own, at most one per name and 128 in all.
- **Test.** `silent_lookup_occupies_no_blocking_thread`.
