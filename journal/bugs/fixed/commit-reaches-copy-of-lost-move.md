# A commit to the target of a move was lost if the catalog and the source resumed from before that move

Found by reading the code for [a loss of commits](../../decisions/lost-history.md).

**Cause.** The operator resumes both from old disks while the target's region is cut off. Each side then has an active copy. The target receives the same packets as in an outage of the
catalog, during which it must commit. The source has the state of a correct earlier run, and was told to continue. So both can confirm commits, and one history must lose.

| Option | Result |
|---|---|
| Commit only under a lease from the catalog | An outage of the catalog would stop all commits |
| Write the later route back, as for nodes and shards | It discards the commits that the source has confirmed since it resumed |
| Do that only if the source has committed nothing | Chosen, with a refusal for the case in which both have committed |
| Decide that by the source's last commit time | It needs no retained feed, but a wrong clock would discard confirmed commits |
| Find the copy when a node reverts its route | A restart forgets that. The target's own list of databases is durable |
| The override refuses while a node is neither reachable nor in `--absent` | `--absent` also waives that node in every other shard, so the operator would lose the commits of shards that could have waited for it. A deletion of the watermarks runs no command |

No rule of the nodes keeps both commits. Every packet that the target receives equals that of an outage of the catalog, in which known databases must work. The source and the
catalog equal a run without the move, in which they must serve while another region is down.

**Fix.** The target's leader polls its own feed from the [position](../../decisions/named-histories.md) of the source's last event. A page proves that the source has nothing
that the target lacks. The source then seals itself, if that is still its last event, and the move ends as usual. Otherwise the source refuses requests, `status` fails, and
`cluster select-copy` switches between the copies without removing either.

A first design compared the source's head. `--accept-data-loss` adds 2^32 to that without an event, so no such source would have yielded.

**Tests.** `commits_to_both_sides_of_a_lost_move_are_kept` on real processes, and `source_of_a_lost_move_yields_only_without_a_later_event`.

**What remains.** Both sides serve until a few seconds after they reconnect. The operator is also asked if the source has only expired keys, or if the target has trimmed that event.
A target that was activated before the upgrade, or whose source has since moved twice, is not reported as diverged.
