# Ranked sets as a B-tree in packed rows

The [skip list](game-operations.md) loaded about 11,000 scores/s, and at 4,000 scores/s it refused 59% of the rank reads. The target is 50,000 of
each per second among 10,000,000 members, on 12 cores. [The measurements](../measurements/game-operations.md) have the figures.

## Roofline

These are estimates. The target leaves 120 µs of all cores per operation, and 20 µs of the leader's loop per score. A changed score
touches its member, two leaves and two lowest branches with their counts: about 30 cache misses, or 3 µs. It logs about 1.5 KB. A rank is 8 point
reads, of which 6 reach RocksDB at about 5 µs each. One fetch that the loop waits for takes over 100 µs, so no score may cause one.

## The layout

The skip list found each count by a range scan from a position. Those of the old position were known only after the member's row, so a cold
score stalled its batch. The alternatives were rejected by estimate.

| Option | Result |
|---|---|
| The skip list, with prefetched ranges and cached counts | 8 searches and 9 insertions in ordered maps per score, about 30 µs on the loop; 5 seeks and 80 steps per rank |
| A radix tree over score and order | Its keys are computable, but 138 bits need over 16 levels, or a path compression that loses that property |
| The skip list in packed rows | A random member lies in a node of twice the mean size, and one score in 8 splits or merges nodes |
| A B-tree whose branches hold their counts | Logs 4.6 KB per score |
| **A B-tree with small leaves, wide branches, and the counts in rows of their own** | Chosen. Only point reads, 8 writes per score, and half the rows |

- Nodes are not merged, because a merge would wait for a sibling. An empty one is removed.
- A write needs its key's old row, so each split would wait to learn that its new key is absent. A batch also fetches the next ids.
- **The cost is in the feed**, which shows three times the bytes per score, by estimate. A subscriber should select the `"$member"` rows.
- The rows now depend on the order of the updates, so the checker and the benchmark keep them with the server's code. Their ranks still come from sorted lists, and an independent decoder verifies the rows.

## Ranks on the leader

A query learns its keys one by one, so the leader cannot hand the unapplied ones to a job. A persistent map of all unapplied rows, as followers
keep, would cost the loop an insertion per write. The leader answers from its overlay instead, into which a job loads what is missing. Such
a load pins nothing. It is discarded if any later version has left memory meanwhile.

## Row format

Each key begins with the set's prefix, and its integers are bigints. The nodes of the tree are `bytes` values.

| Key | Value |
|---|---|
| `"$member", MEMBER` | `{"json": {"order": ORDER, "score": SCORE}}`. A consumer of the feed needs only these rows |
| `"$rank", 2 * ID` of a leaf | A zero byte, then for each member its score, `ORDER` and encoded key part, in `postcard` |
| `"$rank", 2 * ID` of a branch | Its height in a byte, then for each child the score (8 bytes) and `ORDER` (10) at which it starts, and twice its `ID` (6), little-endian |
| `"$rank", 2 * ID + 1` | The number of members under each child of that branch, in LEB128 |
| `"$rank", 2` | The next `ID`, unless the root, whose `ID` is 0, is a leaf |

`ORDER` is 1,000 times the sequence number that set the score, plus the mutation's index. A leaf of 4 or more members splits above 448 bytes, and a branch
above 128 children. An empty node is removed.
