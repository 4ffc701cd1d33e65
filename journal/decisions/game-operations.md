# One round trip per game action

A model-run trial of a game backend, written from the manual with a 150 ms round trip, needed 2 trips to log in, about 18 to change
a document under 16 writers, up to 21 for a rank, and a sweeper for the matches of a crashed matcher.

The alternatives below were rejected by reasoning, and not built, unless they have a measured figure.

## Read in a commit

| Option | Result |
|---|---|
| The gateway reads after the outcome | Saves nothing: the gateway is in the client's region |
| A mutation that returns entries | Stores the values in the record, for the life of the database under a string id, and changes the hash of a retry |
| **The output gate keeps the outcome, and runs the read** | Chosen. It needs no second barrier |

Forwarding the whole request, if the database moves between the two steps, would be wrong: a router concludes from `Moved` that
the copy had no effect, so a later `overloaded` would promise too much. The reply has `read_error` instead, and the SDKs repeat the read.

## Patch

| Option | Result |
|---|---|
| A tree of `serde_json` values | Rounds numbers, and allocates for every value on the leader's serial path |
| Splice the text for each operation | 2,000 operations on 64 KiB scan 128 MB |
| **Parse only the containers along each pointer** | Chosen. The remaining text is copied, so it stays canonical |

One simulator seed in 300 failed at first. The checker was wrong: its sum was the float `3.0`, which failed a `test` for `3`.

## Ranked sets

| Option | Result |
|---|---|
| An index in the leader's memory | Needs its own speculation, recovery, moves and quota |
| A B-tree with members in blocks | Logs about 2 KB for each score |
| A B-tree of counts with a fixed height | Rising scores leave sparse nodes behind, so it needs merges |
| **A skip list with counts, in ordinary rows** | Chosen at first, and [later replaced](rank-tree.md). Its rows follow from its members alone, so the checker derives them from a sorted list |

A read does not know its ranges in advance, so it waits until the set's writes are applied. **The wrong guess was that this is cheap.** Under mixed load, applies become
frequent, each writes a new version of the same upper counts, and every descent passes those versions. In a profile of three nodes, the largest
user-space costs were the memtable's seeks and steps, at 12% of all samples. The queries of one read now share levels 2 to 4. Times
of 1,000 ranks among 100,000 members, over HTTP, in three alternating runs: 354, 313 and 163 ms before; 128, 36 and 70 ms after.
Single reads still pay in full. They need the upper levels in memory, with the unapplied rows.

A score of a member whose old position is not cached also stalls its batch for a dependent fetch. That cost is not measured.

## Claim

A claimed entry moves outside its queue's prefix, because a `pop` of any enclosing prefix would otherwise take it. Its key begins with the end of the lease,
so the next claim finds ended leases in one range, and no timer is needed. A TTL would have deleted the entry.

## First timings

These are medians of 7 calls, in ms, from **a debug build on a 32-core machine with a load average above 60**. They show ratios only. The cluster has one region of 3 nodes.
The command line uses the Rust SDK and gRPC, and includes the start of its process. The ranked set has 200,000 members.

| Call | HTTP/JSON | TypeScript SDK | Command line |
|---|---|---|---|
| `set`: 1 key; 1,000 | 8.6; 19 | 5.6; 15 | 37; 53 |
| `set` with a read: 1 KB; 900 × 1 KB | 9.6; 33 | 6.5; 36 | 55; 120 |
| `patch`: 1 KB; 2,000 operations on 64 KB; 900 × 1 KB | 13; 20; 45 | 9.0; 24; 65 | 55; 58; 86 |
| `set_score`: 1; 1,000 | 9.3; 80 | 6.1; 87 | 55; 161 |
| Ranks: 1; 1,000, before they shared levels | 2.8; 276 | 2.1; 224 | 49 |
| A list of 10,000 members | 28 | 26 | 85 |
| `claim`: 1; 1,000 | 7.3; 22 | 4.1; 19 | 39; 62 |

In single runs of 5 s under the same conditions, `hot-document.toml` completed the 20,000 patches/s that it was offered. `leaderboard.toml` at 8,000/s completed with 50,000 members.
With 200,000, it committed its 4,000 scores/s, and 59% of the reads were refused as overloaded.
