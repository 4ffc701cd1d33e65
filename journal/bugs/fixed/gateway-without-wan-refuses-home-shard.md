# A member that reached no other region refused a region-survivable database that its neighbors served

Found by a model-run test.

- **Symptom:** The links between a leader's node and the other regions were cut. For about 45 s, until it was replaced, its gateway answered commits and strong reads with 503 `has no reachable leader`.
- **Cause:** A router looked for a detour only to the region of a known leader. This one had seen its own replica step down, and reached no member that could name the next leader, so it parked the requests.
- **Second cause:** Found by the simulator. The search for a detour starts when the ingresses of the leader's region have failed, but a router with a replica sends them no requests, so it might never notice.
- **Fix:** If no candidate works and no majority of the members answers, the router probes the ingresses of the failed members' regions, and takes a detour to any of them. The relay finds the leader.
  A neighbor is used only after it has reported a path, so requests in a region that is cut off stay parked. No message changed.
- **Cost:** While a shard lacks its majority, its routers with waiting requests probe those ingresses four times a second.
- **Test:** `member_that_reaches_no_other_region_commits_through_a_neighbor` in the simulator's `paths.rs`.
