# While commits were refused, a stale cache made a transaction fail that needed no write

Found by model-run tests of the clients. "Return the profile, or create it" threw `request_id_quota_exceeded` on every call.

**Cause.** After an unknown outcome, `transact` neither validated nor evicted the cached values.

**Fix.** Both SDKs evict them. After a refusal under which reads work, they also read the keys again. If one has changed, they cancel the commit, and
run again only after a recorded `not_committed`: the change could be the commit's own effect. A read-only token needs no cancellation. `overloaded`
only evicts, because a read and a cancellation would add to the overload.

**Test.** "a refused commit of a stale run is repeated only if no copy of it can commit", and
`refused_commit_of_a_stale_run_is_repeated_only_if_no_copy_can_commit`.
