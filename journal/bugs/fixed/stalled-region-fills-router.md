# While one region's disks stalled, gateways of another refused healthy databases

- **Found by** model-run tests of the core.
- **Cause.** A strong read needs no fsync. Its result ended the silence of the shard, so the stalled commits never counted toward the
  share of silent shards, and filled the router.
- **Fix.** Silence is measured per shard and request class.
- **Failed attempt.** With one backlog of deferred requests per shard, a few starved reads then looked like a stall, and ended the
  overload of the commits. That backlog is now per class too.
- **Test.** `reads_and_errors_of_a_stalled_shard_do_not_end_the_silence_of_its_commits`.
