# The quota check refused a Deno KV write that fitted in every state

Found by a model-run test. It was a regression of [that check](kv-quota-error-lacks-cause.md).

- **Symptom.** Beside deletions of the same key, 6 of 300 writes of 60,000 bytes to a database with `max_size_bytes` 100,000 got a final `quota_exceeded`.
- **Cause.** The check combined the free space of a state that had the key with a later read that lacked it.
- **Fix.** The confirming strong read has a concurrent `Describe`, whose free space counts only if both have the same sequence number. Otherwise the shard decides.
- **Cost.** One more `Describe` per refusal. A write beyond the quota lacks its cause if a commit comes between the two.
- **Test.** `quota_check_accepts_a_write_whose_key_is_deleted_during_it`.
