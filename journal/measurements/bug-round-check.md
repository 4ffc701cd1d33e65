# The check of `019976f9`, and what the fixes since `3fea47d4` cost

These are model-run tests. The only later change of the program is [one condition of the readiness](../bugs/fixed/removed-replica-miscounts-readiness.md).

## Cost

At these rates both versions answer every request. The median CPU time per transaction is 3% higher for `arcade.toml` and 4% for `title.toml`, and **all ranges overlap**, those of the latencies too.

*Old* is `3fea47d4` and *new* is `019976f9`, both release builds. They ran in turn, three times each, on an otherwise idle 32-core AMD EPYC VM whose host has other tenants.
Each used its own load generator, on Pinned-18. No run was discarded, and none had a violation or an unanswered request. The runs are too short to include trimming or sustained compaction.

```sh
scripts/measure-pinned.py PROGRAM --warmup-s 12 --duration-s 15 --request-timeout-s 10
# title.toml: --workload workloads/title.toml --rate 40000 --set 'memory_mib = 3072'
```

Latencies are p50/p99/p99.9 of remote requests in ms above the RTT.

| Workload | Version | Commit | Read | Feed p99 | CPU, µs | Packets | Steal, s |
|---|---|---|---|---|---|---|---|
| `arcade.toml`, 22,500/s | Old | 16.7/25.4/30.6 | 6.1/12.8/16.2 | 32.8 | 335 | 4.12 | 8.3 |
| | Old | 18.7/30.6/39.1 | 6.9/14.4/18.6 | 32.2 | 318 | 3.90 | 8.2 |
| | Old | 16.4/31.0/82.6 | 5.9/13.1/17.4 | 32.6 | 307 | 4.10 | 0.7 |
| | New | 18.7/29.8/36.5 | 7.4/15.9/20.8 | 33.0 | 351 | 3.89 | 27.8 |
| | New | 17.0/28.9/56.8 | 6.2/13.5/18.1 | 31.7 | 329 | 4.09 | 3.0 |
| | New | 15.0/21.7/26.4 | 5.3/11.9/16.3 | 32.0 | 296 | 4.36 | 0.1 |
| `title.toml`, 40,000/s | Old | 18.9/33.3/43.0 | 14.8/30.0/40.0 | 26.7 | 177 | 2.66 | 17.8 |
| | Old | 17.4/34.8/50.5 | 15.2/39.6/60.5 | 30.8 | 171 | 2.74 | 4.1 |
| | Old | 15.5/60.0/82.9 | 11.2/94.4/135 | 63.9 | 155 | 2.83 | 0.3 |
| | New | 18.0/39.1/60.7 | 17.4/47.1/66.3 | 34.6 | 181 | 2.73 | 10.0 |
| | New | 16.8/25.7/30.8 | 13.3/24.6/31.1 | 24.8 | 178 | 2.85 | 1.7 |
| | New | 15.8/29.4/38.0 | 13.8/29.2/39.8 | 27.2 | 163 | 2.86 | 0.2 |

## Promises

A model that wrote none of the fixes ran this and the upgrade on a build without LTO, at a load average of 78 to 134. Both passed in their first run. The recorder and the checker are not part of the repository.

| Part | Result |
|---|---|
| Calls | 133,038 through HTTP, batches, unary gRPC, `Exchange`, both SDKs and both Deno KV clients, without a violation. 13,338 were `transact`, and 2,403 of those were combined |
| Faults | 113: 15 power losses, 12 full disks, 40 of the network, and kills, pauses, failed stages, old disks and drains. Beside them, 165 moves and 24 recreations |
| The checker | It rejected 31 of 31 corrupted records. 5 of 48,671 sequence numbers had no state in its model |
| 30,000 adds/s | 29,692 per second committed, none unknown. The local p99 was 401 ms on that saturated machine |
| 40,000 speculated bundles | A kill, a failed sequencer and a failed writer each hit over 40,000, without a violation |
| Mass retries | 71,993 additions got 223,118 replies, and each applied once |

The checker does not assert that an expiry reaches the feed within 5 s. 26 took up to 7.3 s, each during a power loss or while a region's disks were full. No strong read returned an overdue key.

## Upgrade

| Part | Result |
|---|---|
| Upgrade from `3fea47d4`, downgrade, upgrade and finalization | 9 nodes, 29 restarts and 30 moves. That release's SDKs had no error in 14,698 calls. Plain HTTP repeated 40 requests after transport errors |
| The same with kills, pauses and empty disks | 6 nodes, 20 restarts and 12 moves; all 782 bundles were checked |
| Programs of `3fea47d4` | 4 of 4 quickstart programs and 13 of 13 recipes |
| Data of each of the four releases | 63,903 events and 400 outcomes were equal after 30 to 60 killed starts. Two backups each were restored, extended and restored again |

The upgrade had no TLS and no partition. `scripts/demo.sh` passed in a fresh clone.

## `kuroshio verify` and the reproductions

These ran on `5c7db9d0`, which has that change of the readiness, at a load average of 65 to 150.

| Check | Result |
|---|---|
| `verify --duration-s 900`, with both Deno KV clients and the TypeScript SDK | **Failed** after 804 s, by [an invalid argument of its own driver](../bugs/fixed/verify-passes-json-key-part-to-sdk.md). Its 2,313,428 answered calls and 83 faults had no other violation |
| The 128 reproductions of `3fea47d4` | 126 pass. `kn65` is a known issue. `edge-watch-retains-cancelled-requests` fails because workerd keeps a disconnected handler even without the SDK |
| The 162 earlier reproductions | 156 pass. `kb22` and `kb23` are known issues, and three set-ups fail as at `3fea47d4`. `kb21-retry-storm` had 8 s without a commit at a load average above 100, which was not traced. It passed a second run at about 60, and one on `25bee8f3` |
| `scripts/run-known-issues.py` | 32 of 34 show their bugs. `range-deletes-exceed-memory` and `follower-keeps-earlier-backup-running` did not |
