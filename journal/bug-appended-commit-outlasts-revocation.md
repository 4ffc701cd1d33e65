# An entry that reached a log before a revocation was confirmed can commit after it

**Open.** It remains after [the permits for changes](bug-revoked-token-kv-write.md). `entry_of_a_revoked_token_does_not_commit_after_the_confirmation` shows it.

- **Cause.** The shard has no quorum for longer than the request's 10 s. The permit ends with the request, whose outcome is unknown, and the entry commits when the quorum returns.
  The token was valid when the entry was appended.
- **Why it stays.** A new leader cannot discard the entry, because it cannot tell it from a confirmed one. Keeping the permit until a read barrier of the shard passes was not built:
  permits end with their process, and a barrier on every shard would let one unavailable shard block the confirmation of all revocations.
