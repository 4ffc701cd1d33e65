# The chunks of moves were outside `memory_mib`

- **Found by** a model-run review of the [fix for stalled moves](stalled-move-fills-router.md), which caused it.
- **Cause.** Only each move's own window bounded its chunks: 128 MiB for the eight moves of a node, and more with records of 20 MB.
- **Fix.** They reserve up to a quarter of the leaders' memory in flight. A move may always have one ordinary chunk. One above 3 MiB is dropped while the budget is full, and read again.
- **Cost.** Below about 1.5 GiB of `memory_mib`, a single move's window is less than 16 MiB; 10 MiB at the least.
- **Test.** `unacknowledged_chunks_of_all_moves_stay_within_the_memory_budget`.
