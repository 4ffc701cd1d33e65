# Model-run fault tests of game operations, follower reads, read replicas and feed relays

A model that wrote none of these features recorded clients of `kuroshio dev` under faults, and checked the records against a serial model written from the
API reference. The builds were debug builds on `tmpfs`, on a 32-core host with a load average of about 100, so the runs show no speed. **No run had a wrong result or lost data.**

## Promises checked

| Feature | Promise |
|---|---|
| `patch`, ranked sets, `claim`, `purge_range`, large values | Each outcome, change, read and rank equals the model at its sequence number. A retry returns the same outcome. No TTL or lease is short |
| Strong reads on any copy | They include every number that an earlier answer showed, and no key that was seen expired or is 200 ms overdue |
| `min_sequence`, `read` in a commit | The state is at least that new |
| Feed positions, filters, relays | Each page equals the filtered feed. One that does not advance is current. No position continues in a later database |
| Token fences | After a confirmed revocation, the token gets no answer, event or commit |
| Incarnations, deletion, restore | No request reaches another incarnation, and no deleted row is served. A restore equals its source, with ranks, leases and purges |
| Disk budget | No node exits beside a foreign file |

## Runs over HTTP

The faults came one at a time: kills of a node, a region or all, graceful restarts, pauses, slow nodes and disks, partitions of nodes, voters and regions (also one way, and with a
detour), and old and empty disks.

| Commit | Regions x nodes | Focus | Bundles | Reads | Feed pages | Faults |
|---|---|---|---|---|---|---|
| `562d3b98` | 3 x 3 | All faults | 21,353 | 39,645 | 76,753 | 37 |
| `704fff64` or later | 3 x 3 | Purges | 13,611 | 24,002 | 43,842 | 29 |
| `b90722bb` | 3 x 3 | Feed filters | 10,178 | 15,566 | 52,694 | 29 |
| `6467d869` | 2 x 4 | Follower reads at the default threshold, with 18,000 further reads/s offered | 6,183 | 15,336 | 16,209 | 25 |
| `582f2c0b` | 1 x 3 | Foreign files that leave 400 KiB to 60 MB | 10,918 | 38,867 | 25,648 | 14 |
| `54cfd953` | 3 x 3 | Ranked sets as B-trees; 1% loss | 20,933 | 34,323 | 42,423 | 34 |
| `50e22da2` | 2 x 6 | Read replicas for any load, as in all later runs | 32,417 | 59,093 | 70,194 | 23 |
| `50e22da2` | 1 x 8 | Values of up to 256 KB | 41,620 | 68,705 | 91,759 | 23 |
| `50e22da2` | 3 x 4 | No fault; RTT 150 ms, 1% loss | 5,117 | 7,055 | 8,698 | 0 |
| `726ea995` | 3 x 5 | 1% loss | 6,569 | 11,681 | 13,726 | 24 |
| `726ea995` | 1 x 6 | Wrong clocks, idle databases with TTLs | 4,908 | 16,716 | 13,192 | 22 |
| `d350f10a` | 2 x 5 | All faults | 9,357 | 13,884 | 20,216 | 23 |
| All | | | 183,164 | 344,873 | 475,354 | 283 |

They included 404 accepted moves, 135 deletions, 38 compared restores and 272 revocations. A further 7,610 answers were checked only for their order,
because the recorder lacked the feed of a deleted database. The checker rejected each of 11 corruptions of a record.

Two of these runs first failed through errors of the checker: it expected reads to show purged keys, and it did not know that a restore repeats a purge.
Both records passed once that was corrected. The run without faults had one transfer from a node whose timers were 29 ms late on the saturated host.

## Other runs

| Test | Size | Result |
|---|---|---|
| TypeScript SDK: the transfer recipe with abandoned calls, `transact`, shared `watchChanges`, reads of own writes | 3 runs, 55 faults, 9,766 transfers, 16,927 transactions | Every balance and event was right |
| Random `transact` functions through both SDKs, replayed in commit order; shared Rust streams | 2 runs, 23 faults, 16,643 calls | Serializable. A corrupted order was rejected |
| The older operations over HTTP, batches and gRPC, with short retentions, quotas and read replicas | 54,171 calls | No violation |
| Random damage to the rows of a ranked set | 1,024 sets, 7,795 calls | No exit or hang |
| Bad and unusual input, over HTTP and the command line | About 150 requests | The second and third finding below |

## Findings

- Fixed: a `transact` without writes ended with too many conflicts after 12 s, beside writers of its own client. It now takes at most 0.7 s in that test.
- Fixed: `"min_sequence": null` was accepted as absent, so a NaN would have dropped the bound.
- Fixed: an empty list of `keys` in a feed filter selected every change.
- Unchanged: after a counter update beyond its bounds, a Rust run reads the old value, and a TypeScript run the sum. Neither run can commit, so the checker accepts any read in it.

## Not covered

Overlapping faults; bad input over gRPC and KV Connect; the new mutations over gRPC, and `kv.watch`, under faults; read replicas that run out of memory.
