# A node's time does not follow steps of its wall clock

## Problem

The [quorum time](quorum-time.md) tolerates a minority of wrong clocks. But the machines of a region share a time server, so they step
together. In model-run tests, two clocks of three that were a day ahead for 5 s removed a key with a TTL of one hour for good. One commit in
those seconds also left the commit time a day ahead, so that nothing expired and backups could not be restored.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Repair the commit time afterwards | [Two prototypes](../bugs/fixed/keys-outlive-corrected-clocks.md) had expired keys early. A removed key does not return either |
| Limit how fast the commit time advances | A database that was idle or down for a day must advance by a day |
| Never adopt a step | After a boot before NTP, every node would need a restart |
| Adopt a step that is nearer to the median of the peers | Two peers have no median, so one wrong peer could recruit a second node. A nearer time can also overshoot |
| Follow the peers whatever the own wall clock says | A wrong majority of a region would spoil the shards whose voters are correct |
| Slew every difference | A wall clock that is a day ahead would drag its node 86 s ahead per day. Only differences up to 1 s are slewed |
| **Move only toward the own wall clock: at once up to a majority's time, and fully after a majority's wall clocks have agreed for 5 minutes** | Chosen |

The peers are the live nodes of the region, whose links exist anyway. A node queries them once per second, and only while its wall clock
differs from its time by 10 ms or more. So correct clocks cost no message, one more clock reading per input, and one byte per Raft message.

While a forward step is pending, either time may be correct. A TTL counts from the later one, because an early expiry breaks a lock
and a late one only delays it. A key that is written during a false step therefore lives longer by that step.

## What has no fix

Take two runs. In the first, a majority is down for a day. In the second, it restarts at once, with wall clocks that are a day ahead. The disks,
the clock readings and the messages of that majority are equal in both, and a minority that disagrees must be ignored, since it may be the wrong one.
The first run must expire a key with a TTL of one hour, so the second does too. The same holds for a step that lasts 5 minutes, which looks like a boot before NTP.

That case now fails visibly. `status` names a node whose time differs from the others', a node whose wall clock has been corrected, and a database whose commit time is ahead.
Such a database refuses TTLs. Counting them from the corrected time was rejected: the shard cannot tell that correction from the start of slow clocks.
The refusal was first the retryable `unavailable`. The simulator's clients then retried for as long as the lead lasted, so it is now a `conflict`.

## What could not be deleted

The first guess was that the older special cases would become dead. A start with a wrong clock reaches each of them:

- [The correction of a node's own ids](cluster-clock.md). The peers' time cannot replace it: if a majority boots two hours behind, only the commit time is above the horizon.
- The horizon's small steps, and the bounds of backups under a leading commit time. They keep an id from executing twice, and a restore is the remedy for such a database.

So the tests of those cases remain, with a fault that also resets the node's time.

## The check

The simulator used to excuse a commit time by the measured errors of the clocks. Measuring the nodes' times alone would excuse a node that wrongly follows a
step. The bound is now also at most what the faults justify: the errors at starts, those that lasted 5 minutes, the drift and the slew.

In one model-run test on three processes, all wall clocks stepped ahead by an hour. Commit times had not moved after 298 s, and had followed after 304 s.
A lock of 320 s from just after the step was present after 318 s, and absent after 322 s.
