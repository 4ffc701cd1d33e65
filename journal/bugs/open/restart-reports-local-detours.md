# After a restart of all nodes, `status` reports detours to their own regions

- **Found by:** a model-run test, in 9 of 9 restarts. `3fea47d4` showed none in 5, for an untraced cause.
- **Symptom:** For 5 to 6 s, a healthy cluster has about 20 notices of the form "its requests to region us-east take a detour through us-east-2". No link has failed, and `status` passes.
- **Cause, by reading:** A request to the catalog that has waited 1 s for a leader may use a neighbor as its relay. The router records that result as a detour, which stays listed for 5 s.
- **Not attempted:** A fix must still report a node that needs its neighbor because of a cut link.
- **Test:** `tests/known-issues/restart-reports-local-detours.py`, which is expected to fail.
