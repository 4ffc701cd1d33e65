# A node ends if a full disk fails an fsync

**Found by** reading. A model-run test injects the error into a real node.

- **Symptom.** The node aborts with `No space left on device`. After a loss of its unsynced writes, it starts with the acknowledged commit of the test.
- **Cause.** After a failed sync the content of the file is unknown, so unlike a refused write it cannot be repeated. Only the recovery of a start rewrites the doubtful frames.
- **Possible fix.** The log waits for space, and then runs that recovery in the same process. It was not attempted.
- **Test.** `node_outlasts_a_sync_that_finds_no_space` is expected to fail.
