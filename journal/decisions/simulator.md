# The simulator's design

**Problem.** The restart rule had been modelled without membership changes, snapshots or asynchronous fsync, and no test
combined the pipeline, the replica, the router and the log. Tests on real processes explore a few schedules a minute, and
cannot replay one.

## Checks inside and outside

| Option | Result |
|---|---|
| Client histories only | Not built. A lost commit shows only if a client saw it, and long after its cause |
| Histories, and an auditor that reads each replica's log records, replies and store | Chosen. It stopped both faults that lost commits within 0.2 virtual seconds of the wrong election |

The auditor needed one function of the replica (`decode_log_entry`), and no hook in the production code.

Its first version kept a store snapshot per committed entry and hashed it on demand. A profile (68 ms per seed, on a
machine at three times its capacity) was flat, led by allocation at 10%. It now keeps an XOR of item hashes per entry.
That change was not timed by itself: together with a smaller load per seed, a seed took 49 ms.

| Build | CPU for 320 seeds |
|---|---|
| Incremental, no link-time optimization | 15.8 s |
| Fat link-time optimization (a slightly later commit) | 13.9 s, for a build of over 4 minutes. Rejected |
| The same with `MIMALLOC_PURGE_DELAY=-1` | 12.0 s. Left to the environment |

## The fault model took more attempts than the faults

Most failed seeds of the first runs were faults of the simulator, which had let a shard lose a majority.

1. **A bit flip is latent.** The damaged node keeps working, so a leader may meanwhile shrink the shard to two voters, or
   grow it from one. Excusing such runs from the liveness check was rejected, because it could hide real faults. The
   simulator kills the leader before it writes that proposal, which is a legal fault, in under 0.1% of the seeds.
2. **"Repaired" was declared too early,** when the empty replica of a wiped node closed itself although a membership
   still named its lost id. Damage now ends only when the node is a ready voter, or no membership counts on it.
3. **Latent damage also destroys a replica that the node opens later.** Damage is now recorded for every shard.
4. **Faults outlived their end.** A pending restart beside a destroyed node stops a shard, as designed. `end_faults` now
   performs such restarts at once.
5. **A sole voter's disk is a majority.** Two seeds diverged after such a node was rolled back. The replica now detects
   those two cases, but a sole voter needs no witness, so no rule can detect all. Such rollbacks left the random
   schedule, and a scenario keeps the detected cases.

6. **Latent damage also destroys a shard that is founded later.** Seed 19391 flipped a bit on one node, a controller
   then founded a shard there, and a second founder's bit was flipped. A new shard now inherits all unrepaired damage.

One configuration could not serve its load (no speculation, one bundle per batch, a 300 ms round trip: 3 commits/s), and
missed the liveness timeout. The configuration was changed, not the timeout.

## What found the bugs

The first 40,000 seeds found no fault of the pipeline or the log. The faults of the replica all needed a membership
change together with a lost or old disk, or a long isolation. One run in six now concentrates on those. The worst fault
(commits lost after a promotion, see `../bugs/found-by-tests.md`) had survived those 40,000 seeds, and then failed 2 of the next 15,000.

Three further mutations tested the sensitivity, each on 250 seeds:

| Mutation | Seeds that fail |
|---|---|
| The restart rule ignores the reported log positions | 6 |
| The log is truncated before the store is flushed | 35 |
| A voter answers `Recover` without raising its term | 2; the first is a liveness failure |

A fourth, a pipeline that starts before the first entry of its term is applied, failed most seeds and made one run on
without end. A seed now fails at 10 million events.

**Weak spots.** A stale read through a lease fails only 2 of 250 seeds, because the read must reach the old leader within
the lease. Independent faults never produced an outdated membership with two damaged disks; a
[compound fault](watermarks.md#the-simulator) does.
