# The status page shows wrong or stale figures, and its searches delay each other

Found by a model-run test in Chromium. `tests/known-issues/status-page-misleads.mjs` shows all rows but the last. No fix has been tried.

| Trigger | Result |
|---|---|
| A database has no leader | Its size is "0 B", the default in `database_ranking.rs` |
| Six different searches beside a dead node | They take 13 s, not 2 s, and the page's timeout is 10 s. `ResultCache` holds one query, and its lock during the survey |
| A search for `game-2`, which does not exist | `game-20` takes its row, and nothing says that the name is missing |
| The serving node dies | The figures are dimmed and still say "ready", without their age |
| 0.25 commits per second | The rate is "0" |
| An expired token | The error gives the time in Unix milliseconds |
| A name is selected | The next refresh clears the selection |
| The catalog has no quorum, and the page has a monitor token | Two errors alternate, and neither says to use the admin token |
