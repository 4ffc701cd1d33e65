# The databases of an interrupted bulk creation keep appearing for minutes, not after 3 s

Found by model-run tests of earlier leads. After the gateway's crash, 125 of 30,000 databases appeared per second.

- **Cause.** A node finished 250 changes per interval, and took the progress of other nodes for an active bulk call.
- **Fix.** A node that has begun continues through all overdue names. It doubles the group while one takes less than 3 s, halves it otherwise, and gives
  up if 250 are slow. So a slow catalog still gets little further load.
- **Test.** `bulk_creation_of_a_crashed_gateway_is_finished_within_seconds` in the simulator's scenarios.
