# Bounds of the time instead of one estimate

One estimate, the quorum's extrapolated clock, both set deadlines and passed them. A low estimate is safe only for passing a
deadline, and a high one only for setting it, so every error shortened some lock. The leader now keeps a lower and an upper bound, which
are plain readings (`docs/internals/replication.md`, "Time").

| Option | Verdict |
|---|---|
| A round only when the readings are old | Their age is measured by the leader's clock, which may be the wrong one. A clock that stops during a pause shows no age |
| A round before every batch | Doubles the latency of every commit between regions |
| No extrapolation | The commit times of an idle shard would trail by 2 s |
| Hold the reply until the acknowledgments confirm the commit time | Costs no round trip, but a follower or the next leader exposes the entry without that wait, and it gives no upper bound |
| Use the faster of two clocks as the commit time | Keeps `deadline = time_ms + ttl_ms`, but one fast clock then expires all other keys |
| Remember which clock was the outlier before a voter failed | Avoids late expiry beside a fast clock, but is unsafe if two clocks are wrong in turn, and is lost with the leader |
| Count a TTL from the later of the gateway's and the leader's clocks | They are no quorum of the shard, and for a local request often one clock |
| Let the append be the round: a follower accepts a TTL only if its clock is within a margin of the commit time, and the leader stores its copy after one has | Probably safe with three voters, but [not with five](../bugs/open/ttl-commit-takes-three-round-trips.md). Every deadline grows by the margin, and any longer delay of both followers ends the epoch |
| Run the round beside the append, and extend the deadlines afterwards if it ends late | A new leader cannot know the result, so it must find and rewrite the keys of the last entries before any reader passes a deadline |
| A round for bundles with a TTL, and confirmation before a deadline passes | Chosen. The others were only reasoned about, except that [omitting the round](../bugs/open/ttl-commit-takes-three-round-trips.md) was built later |

**Mistakes.** The first version ended a round with disagreeing bounds after a timeout. With four or five voters, the answers of two correct
followers can be far apart, so 3 of 3,000 seeds extended a TTL although all clocks were exact. A round now ends that way only after a
quorum has answered a later one. The simulator also missed the lag of a clock that stopped and then ran fast, and reported a false violation.

**Costs.** A bundle with a TTL takes one more round trip between the replicas, and the bundles of its database that are queued behind it wait too
(`only_a_bundle_with_a_ttl_waits_for_a_round_on_an_idle_shard`). While one voter is down, a fast clock now extends new TTLs by its error: two clocks
cannot tell that from a slow one. Throughput was not measured. No format changed.

**The check.** The checker compared deadlines only with commit times, and `kuroshio verify` let those trail by 30 s. `EarlyExpiry` compares them with the
times of the calls. Before the fix it failed 10 of the first 34 seeds, by 1 to 117 ms, and the first round of `kuroshio verify --faults pause` on three regions.

## Rules and parameters at `230ec7ec`

1. The leader proposes the pipeline's entries, and sends them to the followers before its own fsync.
2. A follower acknowledges after its fsync. One acknowledgment covers all entries of that fsync.
3. The leader releases the replies when any quorum holds the entry, with or without its own copy.
4. The commit index travels on the next append or heartbeat, so an entry costs four messages with three replicas.
5. Every replica applies committed entries in coalesced runs, with the applied index in the same write.

A follower buffers appends that overtake their predecessor, so reordering between regions costs no round trip. A
follower whose apply lags withholds acknowledgments, which bounds its memory and the duration of a failover.

**Reads.** On the leader, a strong read waits until a quorum has answered a heartbeat that was sent after the read arrived. There are no
leases. A follower serves reads once it has caught up after its last start, from its store and the rows of its committed, unapplied entries.

| Read on a follower | Rule |
|---|---|
| Eventual, at or above its `min_sequence` | Answered at once. The state trails the leader's by one message; during a partition there is no bound |
| Strong, or below its `min_sequence` | Waits for a **read index** that was requested after it arrived: the leader's commit index, its token fences, and a time that a quorum's clocks have not passed. One request covers all waiting reads. It also shows that its sender is still in the term, so three voters need no heartbeat round |
| Long poll without an event | Waits for 20 ms |
| Overdue key, fenced token, deletion, move or load; no read index within 60 ms + 1.25 RTT | Redirected to the leader |

**Time.** Every message carries the [sender's time](../../docs/concepts/guarantees.md#time), and every quorum has a correct clock. A sole voter trusts its own.

| Time | Definition | Use |
|---|---|---|
| Confirmed | The highest reading that a quorum has reached | Passes deadlines, and starts trimming |
| Estimate | The same, with each reading advanced by its age. Delayed readings, and those older than 2.6 s + 4 RTT, do not count. Nor does one that is ahead of the leader's clock and 300 ms + 2 RTT older than another | The commit time, except that only the confirmed time takes that to a deadline of the database |
| Limit | The lowest reading that a quorum had not passed in a heartbeat round. A node's wall clock counts if it is ahead of its time | The start of a TTL, if it is after the commit time |

A bundle waits for a round that began after its arrival if it has a TTL or a deadline between the confirmed time and the commit time, if
there is no estimate, or if a deadline keeps the commit time more than one RTT behind the estimate. The round lasts until the confirmed time
reaches its limit, which takes a third answer if the first two disagree. Without a third, it ends after one more round trip.
Bundles that need no round overtake those that wait for their TTLs.
