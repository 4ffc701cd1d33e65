# Relocation of log entries

**Problem.** The shards of a node share one log, whose segments are recycled in order. One entry that its shard could not compact retained every
later byte of all shards: [without a quorum](../bugs/fixed/leaderless-shard-pins-log.md), or [for a member that lags](../bugs/fixed/hung-disk-pins-other-logs.md).

| Option | Verdict |
|---|---|
| The replica releases the entries | Impossible for uncommitted entries. During a long snapshot it would restart that snapshot for ever |
| Free segments out of order | A shard with one commit per segment still retains all of them |
| Append all entries of the shard again, as ordinary records | No new format, but an `Entry` removes its successors, so up to 1 GiB would have to be one frame |
| Copy the live entries of the oldest segment, in a record of their own | Chosen. The work per step is bounded, and it needs nothing from a replica, which may be stuck |

Only the last one was built.

**Design.** The maintenance job reads the segment without the log's lock. Under the lock, the log then appends those entries that the index still
locates there. A replay may see a shard's later entries before the copies of its earlier ones, so the index permits gaps. The record carries the
shard's last index, because otherwise the next ordinary entry would look like a jump, which clears the shard.

A segment is relocated only if that frees as much as it copies, over a run of segments. A rule per segment would stop at the first dense one, such as
earlier copies. The slack of half the target size gives a healthy shard time to compact first.

**What failed.** The first version recycled a segment as soon as its copies were durable. `damage_is_reported_or_harmless` then lost old entries
silently: damage to the last synced frames looks like a torn tail, and those frames were now the only copy. A segment is now kept until a later durable
frame reports its copies as durable.

**Cost.** While entries are retained, up to one copied byte per freed byte, and one read and two syncs per segment. A span of the index grew from 32 to
48 bytes. Earlier releases cannot open a log with the new record.
