# A member that was cut off from the other voters, but not from their regions, took no detour

Found by a model-run test of [an earlier fix](gateway-without-wan-refuses-home-shard.md), which was incomplete.

- **Symptom:** Two links were cut, from the home voter of a region-survivable database to the other voters. No commit through that node completed. Neither did one through a remote gateway whose only working ingress it was, unless that gateway reached a known leader.
- **Causes:** The search for a path to a failed member's region discarded that region's own ingresses. A remote gateway tried the members only once all ingresses had failed, and an ingress that reaches no leader still answers probes.
- **Fix:** An ingress of a failed member's region relays once it has answered after the failure, so requests in a region that is cut off stay parked. Each such region is a candidate.
  A gateway whose ingresses have all failed or stalled tries the members in its own region, and all members if the stalled ingresses are members themselves. No message changed.
- **Cost:** If a majority of the members is down but their regions are not, a relay holds the requests of the remaining member. They end with a timeout, as those of remote gateways do, and not with `has no reachable leader`.
  The path is not always the shortest: in the simulator, relays that hold requests for a distant majority are sometimes taken for late, and single commits take up to 730 ms instead of 260 ms. That cause was not traced.
- **Still open:** [that latency, with occasional refusals](../open/cut-member-takes-long-detour.md).
- **Fixed later:** [a gateway in a region without a member](stalled-ingress-hides-remote-members.md).
- **Tests:** `member_that_is_cut_from_the_other_members_commits_through_their_regions` and `gateway_whose_ingresses_reach_no_leader_commits_through_a_member` in the simulator's `paths.rs`.
