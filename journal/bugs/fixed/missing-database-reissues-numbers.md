# The creation of a missing database issued its sequence numbers again

Found by a model-run test of moves after an accepted loss, before any release.

**Effect.** Two shards forwarded a database to each other. After `db create`, its numbers began at 1 in the same incarnation, and a feed consumer missed commits without an error.

**Cause.** `Reclaim` left the departed shard at the number 0. A creation skips only for the losses of its own shard, and the cycle can end on the intact one.

**Fix.** `Reclaim` continues 2^32 numbers after the last commit of the departed copy, or at the time in microseconds if that is higher, as a restore does.
The time covers the skips after that commit, and a departure without a lineage.

**Test.** `creation_after_a_reclaimed_departure_continues_above_the_lost_copy`.
