# Comparing with etcd, PostgreSQL and Valkey

## Problem

The throughput targets come from one machine, and elsewhere only a ratio from one run counts. The latency claim had been
compared only with a bare TCP echo, not with a database. [The method](peer-comparison.md) is in the manual.

## Remote commits against etcd

Seven AMD EPYC VMs, with a 150 ms RTT and 1% loss each way between two sites. The home site had three 4-core servers, which ran
both systems. The far site had a 4-core client and Kuroshio's three 1-core gateways. The interface MTU was 1,500, traffic went
through tunnels that use the VMs' cores, and the disks synced in under 1 ms.

Both systems ran the purchase (a guard, a counter and a 200-byte write; 2,000 keys) in an open loop, alternately, three times.
A run had 3 s of warm-up, then 25 s at 200/s or 12 s at the other rates. Kuroshio was commit 4a07d41, with TLS. etcd 3.4.16 had no
TLS, used the version as its counter (one round trip), and was reached directly at its leader, with BBR, 16 MiB HTTP/2 windows,
`tcp_slow_start_after_idle=0` and `tcp_thin_linear_timeouts=1`. Every run completed its offered rate and passed verification.

Latency minus 150 ms, in runs 1, 2 and 3:

| Rate | System | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| 200/s | etcd, 16 connections | 3.9, 3.9, 5.1 | 218, 239, 239 | 386, 389, 468 |
| 200/s | Kuroshio | 6.8, 11.0, 8.6 | 17, 24, 19 | 22, 32, 23 |
| 2,000/s | etcd, 64 connections | 8.0, 7.2, 4.9 | 218, 205, 205 | 363, 353, 347 |
| 2,000/s | Kuroshio | 6.0, 6.2, 4.4 | 12, 17, 10 | 17, 30, 14 |
| 5,000/s | etcd, 128 connections | 16, 14, 18 | 236, 229, 259 | 375, 376, 388 |
| 5,000/s | Kuroshio | 6.6, 13.1, 6.2 | 14, 40, 13 | 18, 56, 19 |

- Between medians, the p99 above the RTT is 13 to 17 times smaller, and the whole p99 is 2.2 to 2.4 times smaller. About 2% of
  etcd's requests lose a packet in one direction and wait for TCP to send it again, so another etcd version should not change this.
- **etcd has the better median at 200/s**, by 3 to 7 ms. Kuroshio's path has a gateway and an ingress as extra hops; the
  difference was not profiled.
- **One Kuroshio run missed the 30 ms target**: in run 2 at 5,000/s, the p99 of each second rose from 20 to 45 ms for the last
  5 s. The cause was not found.
- In 7 of its 9 runs, Kuroshio's slowest commit took 258 to 286 ms above the RTT. etcd's took 460 to 730 ms above it.
- One run of Kuroshio at 10,000/s had a p99 of 19 ms. etcd refused that rate with `too many requests`, before its write buffer
  was limited (below).

etcd's connection count matters. With few, one loss delays many requests. With many, a connection has no later packet that reveals
a loss, and waits for a timer. p50 / p99 above the RTT, from one run of 6 to 15 s each, some before the write buffer was limited:

| Connections | 1 | 4 | 16 | 32 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|---|---|---|
| 200/s | 85 / 343 | 8 / 256 | **5 / 228** | 5 / 302 | | | 7 / 545 | |
| 2,000/s | 255 / 432 | 155 / 350 | 42 / 295 | | **13 / 217** | 13 / 231 | 11 / 284 | 22 / 1,367 |
| 5,000/s | | | | | | **22 / 235** | 24 / 235 | |

Not tried: sending each request twice on separate connections. It would shorten etcd's tail, but etcd does not deduplicate, so the
application would have to make each transaction idempotent.

## The throughput script

- **One load generator for all peers.** It gives them the same key distribution, timing and verification. It is outside the
  workspace, so the product's build and lock file contain no database client. Its few etcd messages are declared with `prost`
  attributes, which needs no `protoc`.
- **Concurrency** is the best of an earlier study on the 32-core machine, which used other load generators.
- **etcd 3.4.16 is a weak opponent.** It is conda-forge's newest; Debian 12 has 3.4.23. It copies its write buffer for every `Txn`,
  which [3.5 avoids](https://github.com/etcd-io/etcd/pull/12896). The first version of the script missed this.
- **Valkey's preload took 100 s** with a `WAITAOF` after each of 100 chunks: without other traffic, each took about 1 s. One at
  the end is enough. Debugging with few keys had hidden this.

The rest was measured on 8-core AMD EPYC VMs, with the servers on 6 cores and the load on 2, in **one run each**.

| Setting (3 to 4 s a row; etcd with 50,000 keys) | Purchases/s | Hot-counter adds/s |
|---|---|---|
| etcd, version as counter, `--backend-batch-limit` 10,000 (its default) | 2,702 | 12,206 |
| The same, **1,000** | 8,013 | 16,636 |
| The same, 500 | 7,534 | 16,382 |
| The same, 250 | 6,753 | 13,918 |
| Valkey, pipelined, **1 I/O thread** | 51,064 | 185,576 |
| The same, 4 I/O threads in each server, which oversubscribes 6 cores | 23,576 | 120,368 |

Even tuned, 3.4.16 is well below what the earlier study measured for etcd 3.5.30 on 12 cores: 27,331 purchases/s at 316 µs, and
68,337 adds/s at 102 µs. **A throughput ratio to the script's etcd rows overstates the advantage over a current etcd**, by an
estimated factor of 2 to 4.

A full pass, with 1,000,000 keys, 10 s a row and Kuroshio at 4a07d41. Kuroshio's rates were chosen low for the small machine, and are
not its capacity.

| System | Purchases/s | p99 ms | CPU µs | Hot-counter adds/s | p99 ms | CPU µs |
|---|---|---|---|---|---|---|
| etcd, compare-and-swap | 715 | 1,772 | 7,241 | 616 | 4 | 3,975 |
| etcd, version as counter (weaker) | 7,408 | 1,063 | 735 | 16,837 | 160 | 301 |
| PostgreSQL 18.6 | 4,729 | 695 | 924 | 638 | 4 | 1,615 |
| Valkey 9.1.0, pipelined (weaker) | 48,160 | 66 | 37 | 178,362 | 19 | 9 |
| Kuroshio, offered 80,000/s and 100,000/s | 79,952 | 45 | 50 | 100,165 | 46 | 33 |

Valkey used less CPU per commit than Kuroshio in both workloads.
