# Failure domains

## Problem

`init` accepted four nodes in two zones, and `status` called that cluster healthy. Emptying the disks of one zone then
destroyed the catalog and two of four databases. Placement *preferred* different zones, and nothing *required* them.

## The rule

After the loss of any one domain, a majority of the voters remains. Counting distinct zones is not enough: the voters
`a a a b c` and `a a b c` span three zones, and both stop without `a`. The simulator's placement check counted zones, so it
could not see either. Applying the rule to each path that places a replica found these cases:

| Case | Voters before | Now |
|---|---|---|
| 12 nodes in zones of 10, 1 and 1 | Control shard `a a a b c` | 3 voters, until no zone needs more than 2 of 5 |
| A member of the control shard drains from 12 nodes | 4 voters, permanently | The shard shrinks to 3, from its largest zones |
| The last node of a zone drains | `a a b` | Refused |
| A node drains while the other node of its zone is full or silent | `b b c` | The drain waits |
| A shard is founded while a zone is full or silent | `a a b`, and a hot database could move there | The founding waits |
| The catalog of two regions is repaired into one remote zone | It stayed there | It spreads again |
| A region is retired, and two remain | Healthy; `survive = "region"` was still accepted | Unhealthy while such a database exists; refused for others |
| Zones `a`, `b` and `A` | Three zones | Refused; in stored records, two zones |

## Small clusters

| Option | Result |
|---|---|
| Refuse every plan with fewer than three zones | No deployment on one machine or in one data center |
| Require a declaration for all of them | Breaks one-node plans, whose owner cannot believe that they are replicated |
| Accept a single zone, and refuse only two | Three nodes with one copied `zone` line pass as redundant |
| **Accept a region of one node; require a declaration otherwise** | Chosen. Both print a notice in `init` and `status` |

The declaration is a node setting and not a catalog record. It changes only what is reported, never where a replica goes,
so nodes need not agree on it. An existing cluster can adopt it without a change of format.

The catalog of two regions cannot survive both. Refusing such plans would forbid two-region clusters, whose databases are
all zone-survivable and keep committing without the catalog. It must survive a zone, and the status has a notice.

## Repair while a domain is down

With two zones left, `a a b` survives the loss of any node and of `b`, and two voters survive nothing. So repair still uses
the remaining zones, and the cluster is unhealthy until the replicas have spread again. Optional changes wait instead.
