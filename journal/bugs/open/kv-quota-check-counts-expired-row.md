# At the quota, a Deno write cannot replace an expired row

**Open.** Found by reading. It is a regression of [the check of the quota](../fixed/kv-quota-error-lacks-cause.md). `quota_check_accepts_the_replacement_of_an_expired_row` shows it.

- **Symptom.** For up to 5 s after a key has expired, a write without `$request_id` that replaces it gets `quota_exceeded` if the database has no space for both values. The shard would accept it.
- **Cause.** An expired row counts in `size_bytes` until it is removed, and the check's read does not show it.
- **Possible fix.** `Describe` reports whether a row is overdue, and the check then lets the shard decide, as during a purge. That needs a new field.
