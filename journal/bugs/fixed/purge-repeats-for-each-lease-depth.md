# A purge with an erasure was evaluated again for each depth of leases

Found by a model-run test of the memory fixes. With leases at 400 depths, a bundle of 25 purges and erasures took 11.7 s of CPU time, and its call timed out.

**Cause.** The [removal of leases](purge-leaves-claimed-entries.md) found the next depth only after a fetch. Each fetch repeated the evaluation, with all ranges at all earlier depths.

**Fix.** The evaluation lists the depths before it visits any. After 16 depths, one round fetches a lease of every remaining depth (`evaluator/lease_removal.rs`). The bundle now takes 0.1 s.

**Cost.** Up to 2,048 small range fetches, in a database with leases at 16 or more depths.

**Test.** `rounds_of_fetches_do_not_grow_with_the_number_of_depths`.
