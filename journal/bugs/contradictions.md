# Contradictions between the manual's pages

A model-run comparison of the documents of `3fea47d4` found these. Each was checked against the code and the documents of cluster version 8; "run" marks a check on a cluster.
Where the system falls short of the stronger statement, the page stays and the verdict is a bug. W27, W29 and W31 had been resolved, and W32 to W53 are no contradictions.

| Id | Statements | Verdict |
|---|---|---|
| W23 | `memory_mib` bounds the memory, but has exceptions, and a node exceeded it by 8% | [Known bug](open/large-results-exceed-memory.md). The 8% came from snapshots in the block cache, which they [now bypass](../measurements/earlier-scale.md) |
| W24 | No image serves a revoked token; after old disks, nodes may use lost tokens | **[New bug](open/images-revive-revoked-token.md)**, run. It needs images on all voters of a shard |
| W25 | Bursts and a fixed concurrency are no overload, but are refused | Known bugs: [a gradual start](fixed/gradual-start-refused.md), [sudden reads](fixed/sudden-reads-are-refused.md) and [bursts](open/multiplexed-burst-is-refused.md) |
| W26 | New leaders within 1 s; raised timeouts and probes delay an election | **[New bug](open/pauses-delay-failover.md)** between regions, run. Within a region, commits resumed 0.2 and 0.6 s after a leader fell silent. A node that answers a probe is not down |
| W28 | A rolling restart gives no client an error; a direct client is refused | Known bugs: [a direct client](open/restart-refuses-direct-client.md) and [`createToken`](fixed/create-token-fails-during-rolling-restart.md) |
| W30 | Order never depends on clocks; restores and ids after a loss do | No contradiction. The promise is the order within a database, and a name's numbers need no clock. Copies under other names or in other clusters are other databases, and a catalog that has lost commits is outside the fault model |
| W54 | A full disk accepts deletions; at last it refuses all bundles | Known bug, in the known issues under "Memory and disks". It has no expected failure of its own |
| W55 | Databases and tokens work without the catalog after a restart; a sole voter and a starting node wait | [Known bug](open/sole-voter-waits-for-catalog.md) for a sole voter. Otherwise the promise holds, run: the control shard is in the node's own region |
| W56 | The cluster recovers unaided; one of two voters beside an empty disk needs an override | [Known bug](open/restart-beside-empty-disk-stops-shard.md) |
| W57 | `timeout` after 10 s, or up to 5 minutes later | [Known bug](open/transfer-outlasts-request-timeout.md) |
| W58 | One round trip; three with a TTL on a region-survivable database | [Known bug](open/ttl-commit-takes-three-round-trips.md) for the third. The second is the documented price of `survive = "region"` |
| W59 | An eventual read is answered at once, or only under a lease | [Known bug](open/cut-off-region-loses-eventual-reads.md). The replica answers at once, but its gateway needs the lease |
| W60 | A string id keeps its outcome in a restore; one from an earlier backup expires | **[New bug](open/earlier-backup-lacks-outcomes.md)**, run. The API's table of reasons now names restores as a cause of `request_id_expired` |
| W61 | `rate_limited` means `max_commits_per_s`, or also too many purges | Page corrected: the API names both causes |
| W62 | Every mutation updates the versionstamp; an unchanged score writes nothing | Page corrected, run. The exception is intended, because an unchanged score keeps its rank among equal ones |
| W63 | `ConfirmTokens` verifies every node, or every shard | The `.proto` was wrong: it commits the fences on every shard |
| W64 | `issued_at_ms` is optional in any rotation, or only in the first | The `.proto` was wrong: a later rotation without it is a conflict, so that a delayed copy has no effect |
| W65 | A bulk creation has 8 or 4 MiB, and a page 100,000 or 10,000 definitions | The limits already give 8 MiB for a unary call. The `.proto` was wrong about the page, whose comment was a copy of the bulk creation's |
| W66 | Resume `WatchChanges` from `next_after`, or from the position | The `.proto` was wrong: only `position` shows a lost event |
| W67 | `busy_turn_ms` is a fault, but the schema forbids it | Schema corrected, run |
| W68 | Which routes need no token | Pages corrected, run for HTTP. gRPC's health service and the static files of `/status` need none; the page's data needs one |
| W69 | Alerts detect a lost quorum with a monitor token, which such a node refuses | **[New bug](fixed/lost-quorum-hides-metrics.md)**, run |
| W70 | Another node finishes a change; a failed creation does not complete | The manual is right, as the scenarios of `pending_creations.rs` assert. The changelog of `08ba9a9b` is true only of a first creation whose shard has lost its quorum |
| W71 | An SDK's eventual reads never go backward, or only in 100,000 databases | Already resolved: in both SDKs, the first read of an evicted database is strong |
| W72 | Feed polls are 10 ms apart, or 30 ms falling to 10 or 5 | The benchmark's page is corrected |
| W73 | Integer fields take decimal strings; the schema of `min_sequence` is an integer | Already resolved, run: it is a `LargeInteger`. By reading, `revision` would outgrow its integer schema after ten losses of the catalog's commits |
