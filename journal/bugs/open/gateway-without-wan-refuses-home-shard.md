# A member that reaches no other region refuses a region-survivable database that its neighbors serve

Found by a model-run test. `tests/known-issues/gateway-without-wan-refuses-home-shard.py` shows it. No fix has been tried.

- **Promise:** C62 (a detour, 1 s after a cut). Not a regression: a94ce624 does the same.
- **Trigger:** The links between one node and the other regions are cut. The node has the home region's replica of the database.
- **Effect:** For about 45 s its gateway answers commits and strong reads with 503 `has no reachable leader`. Its neighbors serve the database, and it serves remote ones on a detour.
- **Cause:** Not traced. Probably the router takes no detour for a shard of its own region, and recovers only when the member is replaced.
- **Severity:** Low; availability of one gateway.
