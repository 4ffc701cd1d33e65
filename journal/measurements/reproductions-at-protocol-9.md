# The upgrade from `a86b05b0`, and the earlier reproductions, at `04fce10b`

All runs are model-run, once each, on 3 cores of a shared machine. The reproductions used a release build without LTO.

## The upgrade

`scripts/check-rolling-upgrade.sh PREVIOUS_PROGRAM` runs the same two tests, which passed with the released program in 301 s and 10 s.

- Four nodes in two regions upgraded by a rolling restart, downgraded, upgraded and finalized under 8 clients, none of which got an error. Five steps each wrote 80 MB, moved it twice, and compared all earlier values.
  One old and one new node lost their disks in the mixed cluster.
- Two nodes of an unfinalized cluster were migrated while the third still ran the release. They refused its connections, and waited for it.

## The reproductions of earlier bugs

| Scripts | Result |
|---|---|
| 116 of the 128 of `3fea47d4` | 105 pass |
| 28 of the 162 earlier ones: durability, wrong results, replication, lifecycle, pipeline | 23 pass |

| Script | Cause | The promise |
|---|---|---|
| `kn65-delayed-creation-undoes-deletion`, `edge-watch-retains-cancelled-requests` | They fail at `a86b05b0` too | Unchanged |
| `database-creation-fills-disk`, `deleted-database-keeps-blob-space` | Their constant values are now compressed, and never fill the disk | Both pass with random values. The second then says little, because it expects the store to be as large as the values |
| `unbatched-call-ignores-overload-timeout` | It expects a refusal after 700 ms. The default is now 30 s, as the changelog says | It was not repeated with `overloadTimeoutMs: 700` |
| `overlapping-finalize-reports-old-version` | It finalizes from version 7 | `overtaken_finalization_does_not_report_the_earlier_version` does so from version 8 |
| Four of `sdks/` | They timed out, probably while they built their Rust client | Not checked |
| `pop-over-tombstones-deposes-leader` | It exceeded this run's limit of 150 s; the default is 600 s | Not checked |
| `http2-reply-lacks-date`, and four of `durability/` | The machine lacked `faketime`, `fuse3` or `mkfs.exfat` | Not checked |

## Not run

The six of `stress/`, the other 134 earlier ones, and those that need a build of an earlier release. Four of the last kind start the new program on stopped data of version 7:
`kn10-upgraded-admin-token-repeats-string-id`, `kn22-earlier-release-retired-admin-token-returns`, `kn26-erased-values-stay-readable` and `kb19-old-token-after-upgrade`.
By reading, each now needs `kuroshio migrate` before that start. The fixtures check the first promise and the last, and `legacy_admin_tokens.rs` checks the list of admin tokens.
