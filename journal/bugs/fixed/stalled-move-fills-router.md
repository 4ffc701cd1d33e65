# When a move's target failed, the source's node refused all other databases for 16 s

- **Found by** model-run tests of replication.
- **Cause.** The steps of a move were exempt from the router's limit, but counted against every other request.
- **Fix.** They do not count. The move's window bounds them.
- **Test.** `steps_of_a_move_take_no_memory_from_other_requests`.
