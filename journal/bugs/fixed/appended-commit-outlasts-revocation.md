# An entry that reached a log before a revocation was confirmed could commit after it

- **Found by** a review of [the permits for changes](revoked-token-kv-write.md), and shown in the simulator.
- **Cause.** A permit ends with its request. If the shard has no quorum for those 10 s, the entry stays in a log and commits when the quorum returns.
- **Fix.** Once all nodes have confirmed, the requester sends `DescribeWrites` to every shard. The leader returns, after a read barrier, its term and the arrival number
  of its oldest unanswered write. The requester repeats that until the writes of the first answer have ended. A shard that takes over 7 s makes its members unconfirmed.
- **Tests.** `revocation_waits_for_an_entry_in_a_log_without_a_quorum`, `revocation_waits_for_a_write_at_a_leader_that_passes_read_barriers`.
- **Costs.** A new operation between nodes, and one or two requests per shard and confirmation. While all nodes run and one shard has no quorum, every revocation answers 202, although it is in effect.
- **Limit.** The barrier covers what a leader's pipeline has received. A copy that is still in transit or queued is covered only by its gateway's permit, which ends with the process.
  Three runs on real processes in one region dropped the packets of a small or a large commit, restarted the gateway and revoked the token. The commit did not apply afterwards. A copy at another region's ingress was not tried.

| Rejected | Reason |
|---|---|
| A new leader discards the entry | It cannot tell it from a confirmed one |
| The gateway keeps the permit until the shard has settled | A restart of the gateway loses it, and the entry outlasts any timeout |
| A read barrier alone | It needs only heartbeats, so it passes while an entry waits for the followers' disks |
| Only the shards in the token's scopes | A repeated revocation and `tokens/confirm` do not know the scopes |

[Token fences](../../decisions/token-fences.md) have since replaced this mechanism.
