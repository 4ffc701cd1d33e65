# One `delete_range` over long keys can cause an election on a busy machine

**Open.** Found by model-run tests of the core. One bundle deleted 10,000 keys of 2 KB with TTLs, at a load average of 45 to 98 on 32 cores.
A follower won an election, and the bundle then committed correctly.

**Cause (not profiled).** The event loop evaluates the bundle and copies its 20 MB of keys into the overlay in one step, and sends no heartbeat meanwhile.

**Tried.** [Halving the entry](bug-range-deletes-exceed-memory.md) was not enough: 5 of 6 runs still had one election.
