# Concurrent `transact` calls of one client

Of 200 concurrent calls on one key at a 150 ms round trip, 111 ended with `TooManyConflicts`. Each trip had one winner, so the
calls needed 200 trips at best. Now a warm cache needs 2 bundles, and a cold one a read before them. Tests of both SDKs count the bundles.

The alternatives were rejected by reasoning.

| Option | Result |
|---|---|
| A lock per key | No failures, and still 200 trips. The keys are unknown until the function has run, so locks can deadlock |
| Send each run at once, with a check of its predecessor's value | Requests overtake each other, and one that does fails all later ones |
| Validate each run against the client's uncommitted writes | 200 calls run their functions 20,000 times |
| One batch per database | Couples unrelated calls: any foreign write to one of 100 keys rejects all, and 100 keys per trip bound the throughput |
| **Commits claim their keys, and only the calls that a claim blocks are combined** | Chosen. A call without a conflict keeps its bundle and its latency |

- **Safety rests on the bundle alone.** Each run starts from the writes of those before it, and the bundle has the checks of all. Claims and
  turns only avoid rejections, so a turn can time out, and a stalled or unpolled call blocks no other.
- **A result without writes never comes from uncommitted writes.** Such a run is repeated after the batch. Adding its checks to the batch
  would save a trip, and would show states that no sequence number has.
- **A rejection names only the first failed mutation**, so 20 overdrafts among 200 calls would cost 20 trips. After such a rejection, one read
  caches the batch's counters, and every run that would fail on them gets its own bundle.
- **An overwritten set is dropped.** Otherwise 200 updates of a 60 KB document would fill 12 bundles.
- The first test of an invalid value ended with `TooManyConflicts`: its validation met the next batch. A run that gets its own bundle now reads its keys first.
- **The wrong guess was that calls without writes need no turn.** Beside 8 writers, one that read a hot key and then a dependent one failed after 12 s.
  Such a call now claims its reads after two failed validations.
- **That was not enough with a limit of one or two runs.** A validation could arrive after the client's own commit, and end the call with `TooManyConflicts`:
  4 of 75 runs of a test on a busy machine. A call now always has a turn of its own before a validation fails it (0 of 60).

## The cache

Checks compare only versionstamps, so a cached value must be the stored one. A bundle can set a key, pop it, and pop another entry into
it. So any mutation that writes keys which it does not name removes the bundle's earlier keys from the cache. Replies overtake each other, but
a database that is created again may have lower sequence numbers, so those order only the replies to concurrent requests.

## Later changes

[Edge runtimes](../bugs/fixed/kn58-edge-transact-calls-fail-each-other.md) share the claims, [deferrals](../bugs/fixed/transact-exceeds-run-limit.md) are bounded, and
a call fails only after a [protected turn](../bugs/fixed/transact-calls-fail-each-other.md). Both SDKs run `tests/transact-schedules.jsonl`, whose generator lists the
results of every serial order. On the SDKs of `3fea47d4` it showed the invalid write, the loop, the missed purge and the calls that fail each other.

`kuroshio verify` starts up to five calls on one client, and groups them by request id. The checker replays such a bundle as one write, and checks each call's reads against
the mutations before it. With the SDK of `3fea47d4` it reported an invalid transaction as committed within a run of 10 s. A group has either sets or pushes, because a dropped set
changes the index in the key of a push.

## Rules and parameters at `230ec7ec`

Prefer one bundle where checks and counters can express the logic: it never conflicts. Otherwise:

```rust
let output = shop.transact(async |transaction| {
    let values = transaction.get_values(&[key!["item", 1, "sword"], key!["item", 2, "sword"]]).await?;
    let [Some(sword), None] = &values[..] else { anyhow::bail!("the trade is not possible") };
    transaction.delete_key(key!["item", 1, "sword"]);
    transaction.set_value(key!["item", 2, "sword"], sword.clone());
    Ok(())
}).await;
```

The function reads from the client's cache, which all reads and commits of the client update, and its writes are buffered.
The SDK commits them with a check for each read. After a conflict it runs the function again with the values that the
rejection carried. A run that writes nothing, or returns an error, has its reads validated first, so a stale cache never
changes a result. The function is not run again while an earlier run can still commit. If a quota, a full disk or a read-only token refuses
the commit of a run whose cached values were stale, the SDK runs it again once that commit cannot apply, which can take a `cancel`. Any other
unknown outcome is returned, and removes the run's cached values.

| Case | Round trips |
|---|---|
| All keys cached and current | 1 |
| Keys not cached, read with one `get_values` | 2 |
| Keys cached but stale | 2 |
| No writes; keys all cached (even if stale) or all read with one `get_values` | 1 |
| Any number of concurrent calls of one client on the same keys | 1 more, for each full bundle |
| Each further read request, `list_values` page or conflict | 1 more |

**Calls of one client do not fail each other.** A run that would conflict with a commit of another call waits for it. The waiting calls then run
again in turn, each on the writes of those before it, and commit as one bundle.

- They share its request id, versionstamp, feed event and any unknown outcome. `results` has only the call's own mutations.
- A call that returns an error, is rejected or is dropped leaves the others unaffected. A dropped call that has had its turn can still commit.
- A turn that lasts 1 s passes to the next call and counts as a conflict. The call's next turn may last twice as long.
- A call without writes whose validation has failed twice takes a turn of its own, during which the others do not write what it has read.
- A call that reads a range in which another has pushed needs the next bundle.

The rules for every run:

- A run may see stale or inconsistent values before it is discarded. It must not panic on them, or have other effects.
  A run that loops on them is discarded at a read: the SDK validates after 256 reads, and whenever their number has doubled.
- After a conflict, keys that the call has not read before are not taken from the cache.
- Reads see the run's own writes, except those of `push_value`, whose key the commit generates.
- `update_counter` takes the bounds and the TTL of `BundleBuilder`'s method. An update that fails rejects the commit.
- Ranges are not cached between transactions. An insertion into the part that was read is a conflict.
- A run that writes may read 100 keys and range pages in total. Its pages and range deletions may cover 10,000 keys.
- A run that writes nothing may read any number. Beyond [one read](../../docs/concepts/limits.md), its validation also reads the change feed between the parts.
- From the third conflict on, each run waits for a random backoff and reads its keys again.
