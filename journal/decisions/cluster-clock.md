# The time in a node's own request ids

A node made the ids of stock KV Connect writes, catalog writes and its reports from its wall clock. With that clock 2 hours
behind, every id was older than the retention of 1 hour, so a ready node failed all of them.

| Option | Verdict |
|---|---|
| Use a new id after `request_id_expired` | Unsafe: an earlier attempt may have committed, and its record may have been trimmed after a jump of the commit time |
| String ids | Each would be kept forever |
| Read the database's time before a write | One more WAN round trip, or state per database; an idle database reports the time of its last commit |
| Correct the clock with the commit time of the node's report | Chosen. The report exists anyway, every 2 s, and its time is that of a quorum in the node's region |

The estimate is the later of the wall clock and the last commit time plus the monotonic time since. A correct clock is
therefore used unchanged, and a step back has no effect even before the next report. Extrapolation alone would fail after a
laptop's suspension, which stops the monotonic clock. A lead is removed only above 12 hours, because a region's commit time
can stand still, and an id less than a day ahead is not charged to the database. A node that starts with a wrong clock gets its
first commit refused, and then reads the time.
