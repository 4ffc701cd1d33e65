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

## Outvoting a wrong clock

The design above left six [bugs](../bugs/fixed/kn64-region-with-fast-clocks-expires-keys.md) in which other nodes knew better. It replaced three of its choices: a start no longer
takes the wall clock unchecked, the peers include other regions, and nothing is slewed.

| Option | Result |
|---|---|
| A leader asks a third node while two voters disagree | Rejected by reasoning. It needs a new message, and helps neither a region whose voters all agree nor a gateway's test of a token |
| Always follow the majority of the cluster | Rejected by reasoning. Two fast regions would expire the keys of a third, whose voters are correct |
| Go back to the majority's time always, and forward beyond the wall clock only as the region's sole outlier | Chosen. Going back expires nothing |
| One vote per region | Built first. Seeds 597 and 1205 failed: a region of one node with a wrong clock tied a region of three |
| In a tie, both sides keep their time | A region of two that restarts with fast clocks would expire its keys |
| In a tie, both sides use the earlier time | A slow start of one region would stop the other's expiry |
| In a tie, only a node that no majority has confirmed since its start uses the earlier time | Chosen. Its answers keep its own time, so the doubt does not spread |
| Mark a starting node's messages, and let its replicas run | Rejected by reasoning. The leader would need a second kind of missing reading, and protocol 7 has no mark |
| Hold the inputs inside `ShardLoop` | Built first. The simulator audits each turn, and saw a replica whose log had not been reset yet. The hosts now run no turn |

**Costs.** A replica starts one comparison later: about a millisecond in one region, two round trips to the nearest majority of regions otherwise, and 2 s if that
does not answer. An idle node sends one query per peer every 30 s. TTLs are refused where they used to last too long. A difference below 1 s is adopted after 5 minutes instead of slewed.
From protocol 8, one bit of each Raft message marks a disputed clock. Throughput was not measured.

**What remains.** A region that starts with wrong clocks while it reaches no other is believed. So is a majority of the cluster that is slow, by a node that is its region's sole
outlier, and such a node also follows a fast one. Two correct voters of one region never do. `majority_that_starts_with_fast_clocks_in_the_only_region_expires_no_key` is an expected failure.

**The simulator.** Its founders defer their first comparison for 30 s, and a reset time stays unnoticed for 120 s, so that the earlier scenarios still test the quorum time alone.
With a comparison at the founding, `catalog_requests_do_not_grow_with_the_node_count` counted 164 requests instead of at most 120, because the founding of 216 nodes took another second.
`overloaded_database_fails_no_request_of_its_neighbor_on_saturated_gateways` failed too, as it does for [3 of 12 seeds](../bugs/fixed/saturated-gateway-refuses-late.md) without the change.
