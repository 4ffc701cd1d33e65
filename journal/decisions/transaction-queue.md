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

## The cache

Checks compare only versionstamps, so a cached value must be the stored one. A bundle can set a key, pop it, and pop another entry into
it. So any mutation that writes keys which it does not name removes the bundle's earlier keys from the cache. Replies overtake each other, but
a database that is created again may have lower sequence numbers, so those order only the replies to concurrent requests.

## Not covered

In an edge runtime, the I/O of a call ends with its incoming request, so no call waits for another. `kuroshio verify` gives concurrent
transactions different clients, because its checker expects one bundle for each.
