# A remote commit with `ttl_ms` takes three round trips on a region-survivable database

**Open in part.** Found by model-run tests of the [bounds of the time](../../decisions/quorum-time.md), whose cost it is.
`tests/known-issues/ttl-commit-takes-three-round-trips.py` shows it.

**Symptom.** At 150 ms, a commit from another region took 458 ms with `ttl_ms`, and 442 ms beside such commits. On `46e4bfa` both took 303 ms.

**Fixed part.** The sequencer's queue was FIFO. Other bundles now overtake those whose TTLs wait for a round
(`bundle_without_a_ttl_overtakes_one_that_waits_for_a_round`).

**Remainder.** The deadline is part of the replicated entry, and must count from a time that is not before the request was sent. A leader whose
clocks stopped during a pause cannot know such a time without reading another clock after the request.

**Attempt.** A bundle with `ttl_ms` skipped the round while the readings were current, and counted from the higher of the commit time and the last round's limit.
The script then measured 303 ms, or two round trips, with and without `ttl_ms`. But 18 of the simulator's seeds 7000 to 7059 failed with `EarlyExpiry`, by 1 to 75 ms. All 60 pass without the change.
A lock that ends early is worse than a round trip, so it was rejected.

These options were only reasoned about:

| Option | Why not |
|---|---|
| The highest of the extrapolated clocks | All depend on the leader's monotonic clock, so a frozen leader shortens a lock by its pause |
| Stamp at once, and verify with the acknowledgments | The next leader can commit the entry unverified. A follower cannot refuse it, because a late valid entry looks the same |
| The gateway's clock as the second reading | Its reading is half a round trip older than the leader's, so the bounds never cross. While keys expire, which is always in a rate limiter, the bundle still waits, or its deadline is not the commit time plus `ttl_ms` |

**The append as the round** was examined again for version 8, and not built, so no simulation has tested it. In that design a follower stores an entry with a TTL only if its clock is within a margin of the commit time.

| Obstacle | Reason |
|---|---|
| It is unsafe with five voters | A slow leader and one slow follower are a minority. That follower stores the entry, the leader fails, and the follower wins the election with the longest log. It commits the entry although no correct clock has checked it, and the key expires early. It would have to be limited to three voters, and wait for its entries before each membership change |
| It changes every deadline | The margin must cover the one-way delay, a retransmission and the skew. The guarantees and the checker require the commit time plus `ttl_ms` |
| A delay becomes an outage | After a delay beyond the margin, both followers refuse an entry on which later ones were speculated. The leader cannot tell that from a lost acknowledgment, so it needs a new term, for all databases of the shard |
| The leader's log must trail | It may store the entry only after a follower has, or its own reelection would commit it unchecked. Later entries wait behind it |
