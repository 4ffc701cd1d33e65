# A commit that began before a deletion wrote into the next database

Found by a model-run test of a recorded history.

**Effect.** A commit under a UUIDv7 waited for a paused gateway while its database was deleted and created again. It then applied, once, in the successor.
The reads of a bound handle, and the repeated read of `commitAndRead`, reached the successor too.

**Cause.** Only string ids were bound, and only in commits, cancellations and lookups.

**Fix.** A gateway refuses an unbound UUIDv7 with `incarnation_required` if it has no record and its time precedes the creation by more than the 1 s that a deletion takes.
An id that is later than the node's knowledge of the deletion passes at once, so a new commit gains no round trip. Only an earlier id makes the gateway ask the shard.
An SDK adopts the incarnation of that refusal if the id is less than 1 s old by its own clock, which is then slow.

A bound handle also binds its reads, for which gRPC's `ReadRequest` has a new field. On an unbound handle, a lookup confirms the repeated read of a commit.

| Rejected | Reason |
|---|---|
| Raising the horizon | It never decreases, and an explicit incarnation could not override it |
| Sending a cached incarnation, or 0 | Exact, but each new client of a recreated name pays a round trip, and loses its first call to a failover |
| Binding only the retries | The first attempt can be the delayed one |

**[What remains](../open/fast-uuid-reaches-successor.md).** The rule depends on clocks. If the client's is fast by more than the time between the commit and the creation, less 1 s, or a node's is wrong, the commit can
still apply in the successor, once. A bound handle, `?incarnation=N` and a token of one name are exact.

**Cost.** For as long after a recreation as its clock is slow, an SDK pays up to two more trips to the shard per commit, and a plain HTTP or Deno KV client must name the incarnation.
The repeated read of a commit takes one more.

**Tests.** `every_interface_refuses_a_uuid_from_before_the_deletion`, `no_commit_lookup_or_read_of_a_bound_handle_reaches_the_successor`, `successor.test.ts` and `commit-read.test.ts`.
