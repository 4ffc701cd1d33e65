# Performance of the client interfaces

Except for the throughput of one client, all figures are from one shared 32-core AMD EPYC virtual machine, with Node.js 20.20 and Deno 2.9.10. Other jobs held its
load average at 50 to 110, and the timed processes had top priority, so compare the columns and not the absolute times.
Each cell is the range over three runs. The data directories were on a memory file system, which leaves out the fsync that
all interfaces share. Every reply is checked.

```sh
cargo build --release --bins --examples && scripts/install-test-tools.sh
(cd sdk/typescript && npm ci && npm run build:tests)
TMPDIR=/dev/shm scripts/time-interfaces.sh commit    # or: requests, feed
```

## Remote commit

One client per interface commits one 100-byte value at a time for 8 s, through a gateway that is 150 ms from the database's
3 replicas. All clients run during the same seconds, and the JavaScript ones first warm up with 2,000 commits.

| Interface | p50 minus the 150 ms | p50 minus the Rust SDK's, in the same run |
|---|---|---|
| Rust SDK (gRPC) | 2.4-2.5 ms | |
| HTTP/JSON (HTTP/1.1, from Rust) | 2.3-2.7 ms | -0.1 to 0.3 ms |
| TypeScript SDK on Node.js | 3.0-3.1 ms | 0.6-0.8 ms |
| TypeScript SDK on Deno | 3.1-3.2 ms | 0.6-0.8 ms |
| TypeScript SDK on Node.js, with `fetch` | 4.1-4.2 ms | 1.6-1.8 ms |
| Stock Deno KV client | 3.1 ms | 0.6-0.7 ms |
| Stock `@deno/kv` on Node.js | 4.0-4.1 ms | 1.5-1.7 ms |

The first column includes replication, forwarding and the timers of the emulated link. The Rust SDK's own share is less than
its whole local strong read, 0.4-0.7 ms. So an interface adds at most 1.5 ms, except through the `fetch` of Node.js 20, which adds
1.5 to 2.5 ms. A Node.js process that has not warmed up adds up to 1.7 ms more.

## Small and large requests

The p50 in milliseconds of one request at a time for 1 s, in the home region. It includes building the request and decoding
the reply in the SDK columns. The HTTP/JSON and KV Connect columns are from a Rust client that sends prepared bodies.

| Request | Rust SDK | TypeScript, Node.js | TypeScript, Deno | TypeScript, Node.js `fetch` | HTTP/JSON | KV Connect (HTTP/2) |
|---|---|---|---|---|---|---|
| Write 100 B | 0.9-1.0 | 1.2-2.1 | 1.3-1.7 | 2.6-3.4 | 1.0-1.4 | 0.7-1.2 |
| Read 100 B | 0.4-0.7 | 0.7-1.5 | 0.7-0.9 | 1.8-2.4 | 0.6-0.9 | 0.4-0.7 |
| Write 1,000 x 100 B | 3.9-4.1 | 8.6-9.0 | 8.4-8.8 | 8.1-10.5 | 5.1-5.9 | 3.2-4.1 |
| List 1,000 x 100 B | 4.9-5.6 | 6.6-8.5 | 8.8-11.0 | 6.0-11.7 | 5.6-6.3 | 3.2-3.9 |
| Write 1 MiB (16 x 64 KB) | 6.5-8.8 | 12.0-14.5 | 9.7-12.9 | 15.5-16.6 | 8.4-8.7 | 4.7-6.1 |

## Change feed

Each client is one process on one gateway. The SDK clients use one thread, and the HTTP/JSON client six.

| | Rust SDK | TypeScript, Node.js | TypeScript, Deno | HTTP/JSON (server-sent events) |
|---|---|---|---|---|
| Catch-up over 20,000 events or more, in events/s | 128,000-352,000 | 117,000-163,000 | 137,000-154,000 | 538,000-833,000, not decoded |
| From a commit until all of 10,000 subscribers have it, p50 | 79-84 ms | 51-59 ms | 23-37 ms | 60-64 ms |
| Connections for those subscribers | 1 | 1 | 1 | 10,000 |

## Throughput of one client

```sh
DURATION_S=6 scripts/time-sdk-load.sh {rust,node,deno,node-fetch}:purchase:30000 node:read:30000 node:1000:10000
```

One process starts calls at a fixed rate on one database, through 3 nodes. A purchase is a check, an `add` and a `set`. Latency counts from
the time at which a call was due, so it includes the generator's 1 ms timer. CPU is per call, and that of the servers covers all nodes. Each cell is
the range of three runs of 6 s, on an idle 32-core AMD EPYC virtual machine with less than 0.1% steal time, built without link-time optimization.

| Load | Client | p50, ms | p99, ms | Server CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|
| 30,000 purchases/s | Rust | 3.2-4.0 | 7-9 | 56-67 | 9-11 |
| | Node.js | 5.0-6.2 | 12-16 | 52-59 | 28-33 |
| | Node.js, `fetch` | 6.1-8.5 | 19-31 | 46-49 | 38-46 |
| | Deno | 6.8-10.0 | 18-29 | 40-51 | 25-37 |
| The same, from a region 150 ms away | Rust | 154-155 | 158-159 | 73-83 | 10-12 |
| | Node.js | 157-160 | 170-181 | 70-73 | 37-42 |
| 30,000 reads/s of 100 B | Rust | 1.8-1.9 | 4 | 27-31 | 6-7 |
| | Node.js | 3.0-3.9 | 6-10 | 26-29 | 19-28 |
| 10,000 writes/s of 1 KB | Rust | 2.0-2.3 | 5-7 | 145-158 | 15-17 |
| | Node.js | 3.7-3.9 | 8-10 | 134-141 | 50-51 |
| 1,000 writes/s of 32 KB, which are not batched | Rust | 2.6-2.7 | 6-7 | 1,650-1,910 | 140-166 |
| | Node.js | 3.0-3.3 | 6-7 | 1,960-2,100 | 476-528 |

Runs of the TypeScript SDK without batches alternated with those. An edge runtime [batches only within one incoming request](../../docs/guides/typescript-sdk.md#batches),
so requests that make one call at a time have the server cost of the first column.

| Node.js | One HTTP request per call | Batches |
|---|---|---|
| Purchases/s with 8,192 calls in flight | 3,600-4,900 | 50,000-64,000 |
| Server CPU of each | 210-255 µs | 25-29 µs |
| p50 of a lone purchase, in each pair of runs | 2.96, 3.46, 2.71 ms | 2.95, 3.43, 2.86 ms |

## KV Connect against `denokv`

A purchase is a read and a checked write. The servers alternated in each of three separate runs of
`time_interfaces URL purchases CLIENT_COUNT`, an example program of `kuroshio-gateway`.

| Server | Purchases/s | Kuroshio's ratio, per run |
|---|---|---|
| Kuroshio, 3 replicas, 1,536 clients on 3 gateways | 30,000-40,000 | |
| One `denokv` 0.14.0, default options | 860-1,600 | 22-43 |
| One `denokv` 0.14.0, 1 ms write batching and 4 workers | 4,300-5,400 | 5.6-8.5 |

## HTTP/JSON and KV Connect on a follower

Ranges of three runs on a shared 32-core AMD EPYC virtual machine that was running other jobs. The cluster is
`kuroshio dev --regions 1` (3 replicas, 4 threads per node), and the client is a Rust program that connects to a follower.

```sh
KUROSHIO_TOKEN=... cargo run --release -p kuroshio-gateway --example time_interfaces -- URL/v1/databases/game latency
# Or: `purchases 1536`, `feed 10000`; `URL/kv/game`, with `--http2` as Deno uses it.
```

| Median latency, ms | HTTP/JSON | KV Connect, HTTP/2 | KV Connect, HTTP/1.1 |
|---|---|---|---|
| Write 1 key | 1.6-1.9 | 2.1-2.6 | 1.8-2.2 |
| Write 1 key from a region 150 ms away | 152.9-154.3 | 152.8-155.1 | 152.9-153.8 |
| Read 1 key | 0.5-0.7 | 0.7-0.9 | 0.6-0.7 |
| Write 1,000 x 100 B | 5.3-6.5 | 5.6-6.8 | 5.2-6.5 |
| List 1,000 x 100 B | 2.1-3.1 | 4.2-4.4 | 3.9-4.8 |
| Write 16 x 64 KB | 9.5-11.1 | 9.7-11.5 | 9.0-9.2 |
| Write 1,000 x 1 KB (`json` values; opaque for KV Connect) | 19.6-26.2 | 11.4-13.6 | 11.5-14.3 |
| List 1,000 x 1 KB | 6.2-7.0 | 9.4-11.1 | 8.9-11.9 |

| Load | Result |
|---|---|
| Purchases per second through 3 nodes, HTTP/JSON (one commit each) | 59,000-102,000 |
| Purchases per second through 3 nodes, KV Connect (a read and a checked write each) | 30,000-40,000 |
| The same against one `denokv` 0.14.0 server: default; with write batching and 4 workers | 860-1,600; 4,300-5,400 |
| From a commit until all of 10,000 event streams on one node have it | 60-82 ms |
| Catching up on an event stream | 420,000-790,000 events/s |
