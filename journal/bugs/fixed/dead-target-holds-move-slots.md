# Moves to a dead target delayed all other moves of their node

- **Found by** model-run tests of replication. An empty database took 65 s to move.
- **Cause.** Each move kept one of 8 slots until its abort, and its 60 s began only with the slot.
- **Fix.** An attempt without progress frees the slot. A move without a slot asks its target every 5 s, and only a wait beside a target that answers is exempt from the 60 s.
- **Cost.** Two small requests per waiting move every 5 s.
- **Test.** `moves_to_a_dead_target_free_their_slots_and_abort_together`.
