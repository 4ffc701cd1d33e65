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
| A round for bundles with a TTL, and confirmation before a deadline passes | Chosen. The others were only reasoned about |

**Mistakes.** The first version ended a round with disagreeing bounds after a timeout. With four or five voters, the answers of two correct
followers can be far apart, so 3 of 3,000 seeds extended a TTL although all clocks were exact. A round now ends that way only after a
quorum has answered a later one. The simulator also missed the lag of a clock that stopped and then ran fast, and reported a false violation.

**Costs.** A bundle with a TTL takes one more round trip between the replicas, and the bundles of its database that are queued behind it wait too
(`only_a_bundle_with_a_ttl_waits_for_a_round_on_an_idle_shard`). While one voter is down, a fast clock now extends new TTLs by its error: two clocks
cannot tell that from a slow one. Throughput was not measured. No format changed.

**The check.** The checker compared deadlines only with commit times, and `kuroshio verify` let those trail by 30 s. `EarlyExpiry` compares them with the
times of the calls. Before the fix it failed 10 of the first 34 seeds, by 1 to 117 ms, and the first round of `kuroshio verify --faults pause` on three regions.
