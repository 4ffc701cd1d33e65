# With one paused node, a deletion discards commits that running followers lack

Found by a model-run test. `tests/known-issues/paused-node-voids-backup-wait.py` shows it. No fix has been tried.

- **Symptom.** One node of three is paused, and a deletion arrives through another. With `--interval-ms 60000`, 18 of 24 backups lacked their last commits, and 1 of 9 with the default. `backup` and `restore` report it. A killed node cost nothing.
- **Cause, from the code.** The backup's client leaves a silent gateway only after `BULK_ATTEMPT_TIMEOUT`, 15 s. Such a follower stored nothing for 16 s, and a deletion waits for 7 s.
- **Possible fix.** Send the listings and renewals through a client with the ordinary timeouts, and let its choice of the gateway apply to the pages too.
