# Comparison with other databases

`scripts/compare-peers.sh` runs the same transactions on etcd, PostgreSQL, Valkey and Kuroshio, one system after another on
one machine. It prints commits/s, p50 and p99 latency, server CPU per commit, and Kuroshio's ratio to each row.

```sh
scripts/compare-peers.sh
scripts/compare-peers.sh --systems valkey,kuroshio --workloads purchase --duration-s 30 --purchase-rates 50000,300000
scripts/compare-peers.sh --server-cpus 0-3 --load-cpus 4-5 --purchase-rates 50000 --hot-counter-rates 100000
```

`--help` lists all options. The script needs Linux, `curl` and [micromamba](https://mamba.readthedocs.io), which installs the
peers from conda-forge into `.peers/`. The default CPU lists need at least 16 cores. As root, it runs PostgreSQL as `nobody`.

## Method

- Each system and workload gets a new cluster with three copies. A commit is acknowledged once two have synced it.
- All servers share 12 cores and one disk, and the load runs on the other cores. There is no added disk or network delay,
  which most helps the systems that serialize commits on a hot key.
- Server CPU is the user and system time of all server processes in the measured time, divided by the commits.
- The peers run a closed loop at the concurrency in the table below, so their latency is mostly queueing. Kuroshio runs
  an [open loop](../../docs/reference/bench.md) at a given rate, so its row shows what it completed of that rate, not its capacity.
- Each peer's counters are read before and after the load, and must differ by exactly the acknowledged transactions.
  `kuroshio bench` verifies every answer. Any mismatch ends the script with an error.

| Workload | Transaction |
|---|---|
| `purchase` | Require a counter to be at least 1, subtract 1, and write a 200-byte item. Zipf 0.99 over 1,000,000 preloaded counters and as many items |
| `hot-counter` | Add 1 to 100 to one counter |
| `title` | The mix of `title.toml`, without subscribers. Reads count as commits in the table, and the peers' are not verified. Their purchase subtracts 1, and they do not retry a conflict. Valkey replaces the scan with an `MGET`, and etcd has 512 sessions |
| `leaderboard` | Only on Valkey, as a sorted set. Half submit a best score, and half read a rank, its neighbors or the top 100. Reads count as commits in the table, and Valkey's are not verified |

| Row | Setup | In flight | Difference from Kuroshio's transaction |
|---|---|---|---|
| etcd, compare-and-swap | `GOGC=400`; 16 connections to the leader; a failed swap returns the current value | 64; 1 on the hot counter | None, but a purchase takes at least two round trips |
| etcd, version as counter | The same; one `Txn` compares the key's version and puts both keys | 2,048 | **Weaker:** a put increments the version, so the only amount is 1 |
| PostgreSQL | Two synchronous standbys, `ANY 1`; 4 GB of buffers; no checkpoint or page checksums; one prepared statement | 128; 1 on the hot counter | None: READ COMMITTED with row locks is serializable for these transactions |
| Valkey | Two replicas; `appendfsync always`; no rewrite; a Lua function; 32 pipelined transactions for each `WAITAOF 1 1` | 2,048 | **Weaker:** other clients see a write before it is durable, and a failover can lose it |

Three more differences favour the peers. They use no TLS between replicas. They record no request id, so a retry could apply twice.
Their purchase uses one index for both keys, whereas Kuroshio's draws two.

**conda-forge's newest etcd is 3.4.16, which is slower than 3.5**: it copies its write buffer for every `Txn`. The script reduces
that cost with `--backend-batch-limit 1000`. Pass `--etcd PROGRAM` to measure a current release.

## On separate machines

The load generator, `tools/kuroshio-peers`, is outside the Cargo workspace and takes any address. `--rate` selects an open
loop with Poisson arrivals, timed from the schedule like `kuroshio bench`.

```sh
cargo run --release --manifest-path tools/kuroshio-peers/Cargo.toml -- --system etcd-version --address LEADER:2379 \
    --workload purchase --key-count 2000 --rate 2000 --session-count 30000 --connection-count 4
```

It overwrites the keys that start with `c` and `v`, so give it an empty cluster.
