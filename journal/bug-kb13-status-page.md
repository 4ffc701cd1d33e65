# The status page shows false health and false commits

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb13-status-page.py` shows it.

- **Class:** other promise (docs/monitoring.md "The status page"; O19). The manual does not warn of it.

| Trigger | Actual, in Chromium | Cause | Fix |
|---|---|---|---|
| The serving node is paused | "Healthy" for 10 s | `pollStatus` (crates/kuroshio-gateway/src/http/status_page/page.js) waits for `REQUEST_TIMEOUT_MS` | Mark the page as outdated after two intervals without a reply |
| Every bundle fails a check | "Commits per second" is 67; none of 891 committed | `LatencyReport::commits_per_s` counts final outcomes | Count rejections separately |
| 1,287 of 1,294 commits are rate-limited | No sign of it | `NodeStatus` (crates/kuroshio-node/src/status.rs) has no such field | Add the rate of refusals |
| A region is dead | Its shards are not named | `ClusterStatus::new` sees only the replicas of nodes that answer | Compare with the topology's shards |
| The token contains U+200B | "Cannot get the status from HOST" | `fetch` throws on the header inside the same `try` | Validate the token first |

- A node with a full disk has the state "ready", but the headline is "1 problem" and names it, so the script does not count that.
- **Repeats:** 2 of 2. The control passes.
