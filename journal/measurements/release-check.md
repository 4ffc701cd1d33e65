# The release check of `cb015e0d`

Model-run, on a 32-core VM whose load average was 80 to 380 from other work, so the runs show correctness and not speed. `NEW` is an optimized build of `cb015e0d` without LTO.
Every build linked a prebuilt RocksDB of the locked version, so none compiled it. Later commits were not checked again.

## `kuroshio verify`

```sh
NEW verify --duration-s 900 --deno .test-tools/node_modules/deno/deno --deno-kv-package .test-tools/node_modules/@deno/kv \
  --typescript-sdk sdk/typescript -- --loss-percent 1 --fsync-delay-ms 8
```

| Run | Duration | Faults | Answered calls | Result |
|---|---|---|---|---|
| Seed 519390428160240472 | 690 s | 64 of all 20 kinds | 2,554,015 | **Failed** by a [bug of the checker](../bugs/fixed/checker-confuses-kept-deadline.md). The server's answer was right |
| The same seed and program | 900 s | 85 of all 20 kinds | 3,670,250 | Passed; the slowest recovery took 6.6 s |

The second run does not test the checker's fix, because timing differs between runs. A unit test does, and 1,000 simulator seeds pass with it.
At `5f0a32d9`, runs of 60 s and 300 s passed.

## The three scenarios

The tests are in `crates/kuroshio/tests/faults/failover.rs`. Each ran once against `NEW`.

| Scenario | Check | Result |
|---|---|---|
| 30,000 adds/s on an 8 ms disk | `hot_counter_is_exact_through_repeated_failovers` | Passed |
| | `bench --workload workloads/hot-counter.toml` on `dev --loss-percent 1 --fsync-delay-ms 8`, at high priority on 16 cores | 29,945 commits/s; p50 20 ms and p99 56 ms above the RTT; 689,368 answers verified, none unknown |
| | The same at normal priority, at a load average of 200 | 27,024 commits/s and p99 3.4 s; all answers verified, none unknown |
| 40,000 speculated bundles | `sequencer_failure_exposes_none_of_40000_speculated_bundles`, and the same for the writer | Passed |
| Mass retries at 150 ms | `retry_storm_applies_each_addition_once` | Passed |

## Upgrades

`scripts/check-upgrade.py OLD NEW` found 63,903 events and 400 outcomes equal from each release. It also restored two old backups, extended them, and restored them again.

A second check founded 9 nodes with `OLD init` and TLS, loaded 604 databases, and followed the changelog. They included a region-survivable database, a moved one and a reused name.
It compared 5,946 rows of 44 databases, and retried 160 requests under the old tokens. Then it restored and extended four backups, moved a database, ran `backup --all` and the benchmark, and restarted all nodes.

| `OLD` | `check-upgrade.py` | Deployment | `OLD status` afterwards |
|---|---|---|---|
| `26ebd78` | Passed, with 46 killed starts | Passed | Fails; the changelog says to upgrade the command line |
| `46e4bfa` | Passed, with 51 | Passed | The same |
| `08ba9a9b` | Passed, with 47 | Passed | Works |

The quickstart programs of `08ba9a9b` (curl, Rust, TypeScript and Deno KV) printed their documented values on a cluster upgraded from `08ba9a9b`, with that release's SDKs. They then ran with the new SDKs.

## Installation and known issues

- `scripts/demo.sh --base-port 23700` passed in a fresh clone of `5f0a32d9`, and so did the quickstart. The demo also passed in a clone of `cb015e0d` that reused the compiled dependencies.
- `cargo install --locked --git "file://$PWD" kuroshio`, with its own `--root` and `--target-dir`, installed `cb015e0d`, and the demo's purchase ran against that program. A first attempt did not compile,
  because its target directory was copied from `5f0a32d9` and Cargo reused that commit's crates. It passed once their fingerprints were removed.
- All 6 tests of `scripts/run-known-issues.py` showed their bugs. Every entry of the list has a test. Six Rust tests showed their bugs at `a06399fb` or just before it, as did the new one for unequal shares;
  that of the failover after a saturation came later, and was left to the suite.
