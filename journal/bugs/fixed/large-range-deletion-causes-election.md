# One `delete_range` over long keys can cause an election on a busy machine

Found by model-run tests of the core. One bundle deleted 10,000 keys of 2 KB with TTLs, at a load average of 45 to 98 on 32 cores.
A follower won an election, and the bundle then committed correctly.

**Cause.** A profile showed that one turn of the event loop hashed the 20 MB of keys several times and copied them five times, into the undo log, its index,
the entry and two appends. Page faults took most of the time of those copies, and no heartbeat left meanwhile.

**Fix.** The overlay shares long keys, the evaluation hashes them less often, and a job encodes the entry. A turn sends it to one follower, together with a heartbeat.
With a third of a core per node, the longest pause of the loop fell from 0.30 to 0.84 s to 0.18 to 0.55 s, in 8 deletions each with a debug build.

**Not enough.** The evaluation, and the copy for each follower, were still one turn of about 50 ms of CPU time each. A leader that got an eighth of a core
lost its term in 4 of 6 deletions, and with a quarter in 1 of 18.

**Tried.** [Halving the entry](../fixed/range-deletes-exceed-memory.md) was not enough: 5 of 6 runs still had one election.

**Second fix.** Followers [probe a silent leader](../../decisions/slow-nodes.md), and wait for up to 3 s while its turn is computing.

**Tests.** `large_deletion_on_an_eighth_of_a_core_causes_no_election`, `long_turn_of_the_leader_or_of_both_followers_causes_no_election`,
`write_of_a_long_key_does_not_copy_it`, `job_encodes_a_large_deletion_on_a_node_with_one_event_loop` and
`followers_get_a_heartbeat_between_the_copies_of_a_large_entry`.
