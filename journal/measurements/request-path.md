# The cost of the request path

CPU per transaction [had risen](read-scaling-and-cost.md) by 17% since `08ba9a9b` on `arcade.toml`. The goal was 140 µs.

## Method

Model-run on 16 cores of a busy 32-core AMD EPYC VM with Linux 7.3, without link-time optimization, and with the data in memory (tmpfs). In a *pair*, two clusters ran at once on
alternate cores, which they swapped between runs. Each had 2 regions of 3 one-core nodes, 1% loss and an 8 ms fsync, and ran `arcade.toml` with 6,000 databases and 33 subscribers
at 7,500/s, for 5 to 8 s. One binary varied by 15% between runs, and by about 2% within a pair, so only the figures of one pair are comparable. No run had a violation.

## Changes

| Evidence | Change | CPU before and after, µs |
|---|---|---|
| Followers ran 0.13 jobs per transaction for feed pages, and retried each held poll after every commit of the shard | A small page of unapplied events runs on the event loop. A held poll wakes only for its database | 347, 350; 337, 325. Wake-ups fell by 17% |
| Code on private huge pages was 4 to 8% *slower* than shared small pages, and 4 to 8% faster than private small ones | The program's file is aligned and collapsed into huge pages, which stay shared | 345, 335; 353, 337 |

The [earlier trial](message-cost.md#rejected) of huge pages found no gain. Nodes on one host share their code in the processor's cache, and a private copy loses that.
