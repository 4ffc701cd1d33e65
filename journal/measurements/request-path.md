# The cost of the request path

CPU per transaction [had risen](read-scaling-and-cost.md) by 17% since `08ba9a9b` on `arcade.toml`. The goal was 140 µs.

## Method

Model-run on 16 cores of a busy 32-core AMD EPYC VM with Linux 7.3, without link-time optimization, and with the data in memory (tmpfs). In a *pair*, two clusters ran at once on
alternate cores, which they swapped between runs. Each had 2 regions of 3 one-core nodes, 1% loss and an 8 ms fsync, and ran `arcade.toml` with 6,000 databases and 33 subscribers
at 7,500/s, for 5 to 8 s. One binary varied by 15% between runs, and by up to about 8% within a pair, so each single gain below is uncertain. [Release builds](cost-against-the-release.md) show the sum. No run had a violation.

## Causes of the increase

| Cause | Evidence |
|---|---|
| Feed relays: a poll per 5 ms, a job per page, and the pushes | `08ba9a9b` and `230ec7ec` took 272 and 335 µs with subscribers, and 253 and 270 without |
| Many small additions: the path table, the envelope, disk credits in heartbeats, longer request headers, speed probes | The remaining 7%. No function grew by more than 2 µs |
| The Rust SDK no longer pauses in regions of more than 3 nodes | On 3 regions of 4, client packets rose from 1.24 to 1.9. It was [a choice](fixed-cost.md#what-was-kept) of 1.4 ms for 13 µs, and stays |
| `title.toml` and `rewards.toml`: reads leave the leader | Links carry 3.4 messages per transaction in place of 2.4 or 2.5 |

Wrong guesses: path probes are 0.002 messages per transaction, `arcade.toml` requests no read index, and the CPU accounting of shards is 0.4% of the profile.

## Changes

| Evidence | Change | CPU before and after, µs |
|---|---|---|
| Followers ran 0.13 jobs per transaction for feed pages, and retried each held poll after every commit of the shard | A small page of unapplied events runs on the event loop. A held poll wakes only for its database | 347, 350; 337, 325. Wake-ups fell by 17% |
| Code on private huge pages was 4 to 8% *slower* than on shared small pages, and 4 to 8% faster than on private small ones | The program's file is aligned and collapsed into huge pages, which stay shared. All of it is then resident | 345, 335; 353, 337 |
| Nine of ten bare TCP acknowledgments came from reads, just before the tick's write to that socket | A read peeks, and the input is discarded after the writes (`kuroshio-socket`) | 333, 320; 344, 327. Nodes sent 0.21 acknowledgments in place of 0.46 |
| Encoding measured each message first, and jemalloc's reallocation has no fast path: 1.7 and 1.6% of the profile | One pass into a scratch buffer; allocate and copy up to 4 KiB. Measured together | 309, 294; 336, 330; 336, 324 |
| Work that a tick's phases had already covered started them a second time | They run again only if work remains | 284, 307; 308, 291; 330, 337. No measurable gain |
| An idle TCP connection had a keep-alive probe per second in each direction | A node sends at most 8 per second | 2 regions of 30 at 10 transactions/s per node, in turn and with other changes: 5,551, 5,367. Packets fell from 37.7 to 30.2 |

The [earlier trial](message-cost.md#rejected) of huge pages found no gain. Nodes on one host probably share their code in the processor's cache, which a private copy prevents.

With an MTU of 1,500 the peek gains less, because Linux acknowledges more than one full segment even then. Acknowledgments fell from 0.55 to 0.35 at 1,250 transactions/s
per node, and from 0.30 to 0.26 at 3,000/s, with no clear change of the CPU time.

## Large messages

In `large-messages.toml`, the copies of a value on the event loop are about 4% of the profile, and none is above 0.5%, so we removed no further one. The first access to the pages of
growing memtables is 15%. Packets are full already: 1,205 of 1,232 bytes on average. Two other costs were larger than any copy:

- A repair evaluated a polynomial at all 65,536 field elements: 2.3% of that profile, and 1.6% of `title.toml`. It now evaluates only the positions of the fragments.
- Parity hid all loss from the estimator, so a link repeated every fragment until it had carried 2,500 messages. Repaired fragments now count as evidence of independent loss.

In one pair at 150/s, which also had the huge pages, bytes per transaction fell from 612,000 to 474,000, and CPU from 7,101 to 6,468 µs. The commit p99 was 54 and 50 ms.

## What remains

**The goal is out of reach at this rate.** A tick has about two transactions, so nearly all code runs with cold caches. The same nodes take 162 to 201 µs at 3,000 transactions/s
each. The kernel has 30% of the profile, and no function of the program but `memmove` has 1%. Only longer ticks, at about 1 ms per 20 µs, and a
[profile-guided build](profile-guided-build.md) are known to gain 10% or more.

| Rejected | Result |
|---|---|
| jemalloc's metadata on huge pages, and rarer collection of its thread caches | 309, 309; 305, 305 |
| Indexing only the polled databases of a follower's unapplied entries | Not built: at most 1%, in the code that strong reads depend on |
| One parity block for all results of a tick | Not built: an estimated 13% of the packets between regions of `title.toml`, and none of `arcade.toml` |
| One wake-up in place of two for an emulated packet | Not built: it would improve only measurements |
