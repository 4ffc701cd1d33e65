# The status page showed wrong or stale figures, and its searches delayed each other

Found by a model-run test in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A database without a leader had "0 B" | The default of a sum without a sample | `is_size_unknown`, also until a new leader has sampled its shard. `size_bytes` stays a number for earlier programs |
| Six searches beside a dead node took 13 s | `ResultCache` held one query, and its lock during the survey | One entry per query, and up to 16 concurrent surveys. A new search clears the old rows |
| `game-20` took the row of the missing `game-2` | The search matches parts of names | The page says that no database has the name, and that case matters. Rows have the home region |
| After the loss of the serving node, the figures still said "ready" | They were only dimmed | The page states their age |
| 0.25 commits per second were "0" | Rounding, also in `kuroshio status` | One decimal below 10 |
| A token's expiry was in Unix milliseconds | The page showed the API's message | It formats the time |
| A refresh cleared the selection | It replaced the table | It selects the same text again |
| Two errors alternated for a monitor token without a quorum | Each refusal took longer than the warning about an overdue reply | That warning replaces no error, and a 503 names the admin token |

A database of unknown size ranks last, and the page says so. Since [a later fix](leaderless-database-ranks-last.md), that needs the loss of every replica.

Tests: `status_page.mjs`, and `different_surveys_run_concurrently_and_equal_ones_share_a_result`.
