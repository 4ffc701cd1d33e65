# An overloaded database got its token's other databases refused

Found by model-run tests of the known issues.

**Symptom.** Beside 100,000 commits/s to one remote database, about 75 of 3,270 commits to other databases of the same token got 429.

**Cause.** A gateway divided its memory by token only, and the admin token had no bound. One database's backlog filled that share. A batch was also admitted or refused as a whole.

**Fix.** Once a quarter of a budget is reserved, each request also counts toward a partition of its token and database (`partition.rs` of `kuroshio-budget`). A partition may hold
8 times what is still free for its token. That applies to the budgets of requests in flight and of open requests, on every interface. The calls of a batch are then admitted singly.

**Cost.** One database gets about 62% of the budget instead of 67%, and 89% instead of all with the admin token. The remainder serves small requests only: bulk reservations of the token stop earlier, as before.

**Test.** `backlog_of_one_database_leaves_memory_to_the_other_databases_of_its_token`.
