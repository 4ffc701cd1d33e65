# A cut link between two regions makes healthy nodes fail `/readyz`, briefly even all of a region

Found by a model-run test. `tests/known-issues/cut-link-fails-readiness.py` shows it. No fix has been tried.

**Kind:** other promise (availability).

**Promise:** O25, `/readyz` "stays 200 if it has lost only other regions", so that nodes "stay in their load balancer".

**Trigger:** one link between two of three regions is cut for over 40 s. All settings are defaults, and no node stops. An ordinary fault.

**Expected and actual:** `/readyz` stays 200, since every database commits through every node on a detour. Actually, from 42 s until the end of the cut, 2 or 3 of the 6 nodes of those regions answer 503 `shard S has no leader (local role: joining)`. Every 32 s other nodes take their turn. During one change, 5 of 6 were unready, including all three of one region. A load balancer drops them for all databases.

**Repeats:** 4 of 4; control 0 of 3.

**Cause** (read): reports arrive on the detour, so the nodes beyond the cut look alive. `Planner::mark_stalled_members` marks the member that the leader cannot reach, and `find_candidates` replaces it with another node of the same region, without end. That node opens an empty replica (`NodeCore::open_listed_shard`). `Node::list_replica_reports` (`inspector.rs`) excuses a replica only if `was_ready`. So a restart during the cut also leaves a node unready.

**Fix:** let `/readyz` ignore any replica that spans regions and whose leader is unreachable; `status` still reports it. Do not move a stalled member within a region that the leader cannot reach.
