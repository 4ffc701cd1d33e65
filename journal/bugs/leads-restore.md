# Leads on backup and restore

The suspicions that model-run tests of backup and restore left at `3fea47d4`, as far as they could mean a loss or a wrong answer.

| Lead | Verdict |
|---|---|
| `backup --all` omits a database whose `LoadEnd` is pending | Reproduced and fixed: `backup-all-omits-restored-database` |
| Without a skip, `--sequence` answers from the rolled-back chain | Reproduced by the property test, and refused now: `time-restore-selects-rolled-back-chain` |
| `absent_at_ms` and `DeletedAtMs` keep a time from fast catalog clocks | Not reproduced. Both now come from the shard's creation and deletion times, where it knows them. A restored database keeps a listing's time unless that is ahead of its shard's clock |
| An idle follower reports a time that it has not stored | Reproduced and fixed: `idle-follower-reports-unstored-time` |
| A copy with string ids is larger than its source | Reproduced and fixed: `restored-copy-exceeds-quota` |
| A token with a name and a prefix is imported whole by its first rebinding | True by reading. For `restore NAME` it could reach another tenant's database, which is fixed and tested: `single-restore-omits-prefix-tokens`. With `--all` such a token can still create a name before it is restored; the command then counts that name as existing, and warns |
| An incarnation is issued twice after a rollback of the catalog, and a token is rebound to another tenant's data | True, and fixed: `accepted-loss-rebinds-foreign-token` |
| `restore --all` deletes the incomplete database of a running `import` | True by reading. The import fails, and no client has seen the database |
| `import_tokens` ignores `unconfirmed_nodes` | Refuted by reading: `Client::import_tokens` fails unless the list is empty |
| A stalled follower stores an older `Progress` beside a second run | Not tried. It can only make a restore refuse a time |
| An S3 404 with an empty body ends a restore early if the manifest lags | Reproduced and fixed: `empty-404-ends-restore-early` |
| So does a 404 with another code than `NoSuchKey` | Refuted: any other body is an outage, as `page_of_a_proxy_with_status_404_is_not_a_missing_object` shows |
| `backup NAME --follow` records no deletion that precedes its restart | Reproduced and fixed: `restarted-backup-omits-deletion` |
| `restore` does not wait for an unmounted directory | Reproduced and fixed: `restore-fails-on-unmounted-directory`. It failed, and did not end early |
