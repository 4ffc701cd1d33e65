# A member that is cut off from the other voters, but not from their regions, takes no detour

**Open.** Found by a model-run test. `tests/known-issues/member-cut-from-voters-takes-no-detour.py` shows it. No fix was attempted.

- **Trigger.** A region-survivable database has 3 regions of 2 nodes. The links from its home voter to the two other voters are cut.
- **Symptom.** No commit through that node completes during the cut, while the five other gateways commit. If it is cut off from both regions entirely, it takes a detour.
- **Probable cause.** `find_member_detour` and `list_direct_candidates` keep only a path whose hop is outside the member's region. That region's working ingress is the best candidate, and is discarded although it could relay.
