# A snapshot waited for minutes because earlier ones had not fitted on the disk

- **Found by** a review of [the abandonment of paused snapshots](paused-snapshot-pins-deleted-data.md) in model-run tests.
- **Cause.** The delay between attempts grew up to 640 s, and a successful install did not reset it.
- **Fix.** It now does.
- **Test.** `installed_snapshot_resets_the_delay_of_the_next_attempt`.
