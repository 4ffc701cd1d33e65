# Shards fence tokens

## The problem

Only gateways checked tokens, so a revocation had to hear from every process. Three mechanisms tried that: a report from each node, a permit for each change
in flight, and `DescribeWrites` for the writes in a log. Model-run tests kept finding a process or a request that none of them covered.

| Case | Before | Now |
|---|---|---|
| One dead node of three | 202 | 200 |
| [An ingress holds a commit](../bugs/fixed/queued-commit-outlasts-revocation.md) of a restarted gateway | It commits after the 200 | The leader refuses it |
| A node runs twice, after a [replacement](../bugs/fixed/replaced-machine-hides-successor.md) or with a [stale name](../bugs/fixed/stale-dns-record-confirms-revocation.md) | One process confirms, and the other serves the token | The other has no lease |
| [A copy from two removed nodes](../bugs/fixed/removed-nodes-supply-catalog-copy.md) | Trusted | It passes no leader and gets no lease |
| A machine image from before a rotation | The retired admin token commits and creates tokens | 401 |
| A creation that arrives after the revocation | Issues the id again | 409 |
| [A revocation inside a cut-off region](../bugs/fixed/revoked-token-in-isolated-region.md) | 503, without an effect | 202, and the region refuses the token |

The set of processes is unknowable. The set of shards is in the catalog. [The manual](../../docs/internals/control-plane.md#fences) describes the result.

## Options

| Question | Option | Verdict |
|---|---|---|
| What a fence names | A token id, and the catalog's sequence number of the change | The first plan, and written. A copy of a history that the catalog has lost can have a higher number, and passes. A cut-off region has no number, and the admin token no id |
| | **The first 64 bits of the secret's hash** | One rule for revocations, rotations and the admin token. Only the floor needs a sequence number |
| How many a shard keeps | All | Unbounded, and a confirmation would need each shard's difference |
| | Only a floor | Each revocation would refuse the requests in flight of every other token |
| | **256 and a floor** | About 3 KiB, which is sent whole |
| Where the catalog keeps them | One record | Concurrent revocations would contend for it |
| | **A log that nodes do not copy** | 256 concurrent revocations all answer 200 in the simulator |
| Who grants the lease | The catalog | Tried earlier: a cut-off region refused valid tokens |
| | **Any founded shard** | One small request per node and second |
| What needs the lease | Every request | A commit after a pause would wait for a further round trip |
| | **Only what no leader checks** | |
| How the steps of an administrative change get the caller's token | A parameter | They share every function with the node's own tasks |
| | **A task-local value** | One reader, in `commit_bundles` |
| Who retires an admin token | A node that sees it leave its `spec.json` | One stale file would retire the current token |
| | **`rotate admin-token finish` lists it, and a confirmation fences it** | |

A revocation took about 0.1 s on an idle cluster, and now takes 6 s. A request between nodes grows by 10 to 14 bytes.

## What the plan had missed

- **The fence's entry is not enough.** A bundle that is stamped and waits for a cold row reaches the log after it. So the leader refuses to confirm while such a write is unanswered.
- **A founding races with a revocation.** A shard that is still founding may never get a leader, so a confirmation cannot wait for it. The write that marks it as
  founded therefore checks that the log has not grown since the shard got its fences.
- **Earlier releases recorded no fences.** An old copy from before the upgrade would pass every shard. The first start sets the floor to the catalog's sequence number.
- **A poll outlives the lease** under which it began. A page with events is checked again at its delivery.
- **So does an eventual read.** It needed the lease only when it was sent, so a cut-off gateway could deliver its result after the 200. The result now needs the lease too.
  Without one, a single read waits for a renewal. A routed read of a batch answers `unavailable`, and its retry goes to the leader.
- **Two tests proved nothing.** `kuroshio dev` serves `/metrics` without a token, so the known issue's test and the first new ones could never pass. They now use `/v1/node/status`.
  The test of a second process then passed on `08ba9a9b` too, until the first process was paused: it had learned of its replacement in a handshake.
- **Process probes stay.** Revocations no longer use them. But a deletion still returns early once all nodes have reported, and a second process would take its node's messages.
- **A catalog that resumes below a shard's floor** would have all its tokens refused. A node that sees this makes the catalog skip its sequence numbers.

## What remains

- **A cut-off region** has equal inputs whether or not a token was revoked outside it, and must commit without the catalog. So it accepts the token, and the revocation
  answers 202. A revocation inside the region, or `expires_at_ms`, ends the token there.
- **A node that reaches no quorum** has equal inputs whether or not its admin token was retired after its image was taken, and an operator must be able to recover it.
  So [its status](../bugs/fixed/isolated-image-serves-status-to-retired-token.md) or an override [needs the node's key](../bugs/fixed/kn21-retired-admin-token-takes-over-node.md).
- **Admin tokens that earlier releases retired** left no hash to fence. [A list of the valid ones](../bugs/fixed/kn22-earlier-release-retired-admin-token-returns.md) now excludes them.
- **A creation or deletion** whose first write precedes the fence is finished by the cluster, also after the 200.
- **Until the floor arrives after an upgrade,** a node [refuses scoped tokens](../bugs/fixed/kn23-revoked-token-works-after-upgrade.md).
