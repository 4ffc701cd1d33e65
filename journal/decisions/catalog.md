# The catalog

## Problem

A database lives in two Raft groups: its name in the catalog, its data on a shard. No transaction spans both, a
gateway can crash between the two writes, and several gateways can act on one name. In addition, 60,000 databases
must be created in seconds from 300 ms away, and commits must not depend on the catalog.

## Order of the two writes

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Catalog, then shard | A crash leaves a listed database that does not work, or a deleted one that keeps its data. Nothing records the unfinished work |
| Shard, then catalog | Safe for a new name, except for an orphan. Wrong for updates: two gateways send different settings under the same revision, and the shard and the catalog can pick different winners |
| Pending record, shard, confirmed record | Chosen. One more round trip and twice the feed volume, for one procedure that covers creation, update, deletion and recreation, and that any node can finish |

A move fits the same procedure as one more pending state. Until moves exist, `plan_recreation` refuses to recreate a
deleted name elsewhere, because only the old shard knows its last sequence number.

## Bulk creation

Ids and round-robin positions come from atomic additions, so parallel calls do not conflict. Hashing names to shards
would save that round trip, but popularity follows creation order, and a hash can put the few hottest databases on one
shard. Each step runs for all names at once, in windows of 20,000 operations or 4 MiB, with 100 records per bundle (the
check limit).

These times were measured with a temporary in-memory `ClusterClient` on a virtual clock: 300 ms to the catalog and to
every shard, with no loss, bandwidth limit or processing time. They count round trips, and are lower bounds for real
processes.

| Case | Virtual time |
|---|---|
| 1 database | 1.5 s |
| 60,000 in one call | 2.7 s |
| 6 parallel calls of 10,000 | 1.5 s |
| 8 parallel calls of 1,000 overlapping names (1,259 distinct, and 1,259 reported as created) | 4.3 s |
| Bootstrap and first copy, with 27 and with 999 nodes in the topology | 1.2 s and 3.0 s |

In the same program, a copy of 60,000 databases took 11.7 MB of requested heap and 3.3 MB stored. Cancelling a creation
or deletion at each 100 ms offset always ended with as many live databases on the shards as the catalog listed. The
program also found a wrong guess: the first layout used raw byte keys, which bundle validation rejects as invalid tuples.

## Stale copies

- **No negative cache.** It would answer `database_not_found` just after a creation on another node. Misses are batched
  instead. A caller never joins a read that is in flight, because that read may predate the creation.
- **No invalidation on deletion.** The name keeps its id, so the shard's answer is right for any stale hit.
- **A paged snapshot is installed together with the feed events that cover it.** Installing the pages first and
  replaying the feed afterwards would revive, for a moment, a token that was created and revoked during the read.
- **The file's header records the committed length.** With per-frame checksums alone, damage to a frame looks like an
  interrupted append, and the surviving prefix could revive a revoked token. The cost is a second fsync per append.

## Rules and parameters at `230ec7ec`

### Initial placement

`ClusterSpec::plan_cluster` fixes the founding shards. Each has 3 replicas, or fewer if there are too few nodes. In a region
with 12 or more nodes, the first shard, which is the [control shard](../../docs/internals/control-plane.md#the-controllers), has 5 if the
[failure domains](../../docs/operating/placement.md#failure-domains) permit it.

| Shards | Count | Replicas |
|---|---|---|
| `survive = "zone"` | `shards_per_node` per node, which is their first leader | In the home region, in different zones where it has enough |
| `survive = "region"` | One per region, if there are at least 3 regions | The home region, then its two nearest regions |
| Catalog | One | The first region and its two nearest regions; with fewer than 3 regions, those that exist |

The catalog's topology starts as a copy of this specification. The first founder of the catalog's shard seeds it, or another
if that one is late. Each seeding step takes effect once.
From then on the [placement controllers](../../docs/operating/placement.md) change it.

### How a change is made

1. A version-checked transaction writes the record with its next revision and a pending state.
2. The database's shard is brought to that revision. It ignores earlier revisions.
3. A version-checked transaction writes the confirmed state.

| Pending state | Listed meanwhile | Confirmed state |
|---|---|---|
| `Creating` | No | `Active` |
| `Updating` | Yes | `Active` |
| `Deleting` | No | `Deleted`, a permanent tombstone that keeps the id |

If a gateway crashes after step 1, the next change to that name finishes steps 2 and 3, as does a lookup that misses a
node's copy. Otherwise a randomly chosen node finishes them once they have been pending for 3 s.

If the change is a name's first creation and its shard then proves no quorum within 3 s, the creation is **abandoned** instead. The name counts as
never used: it can be created anywhere, and a deletion gets `database_not_found`. Creating a deleted name again always needs the shard of its tombstone.

### Deletion

Each creation of a name starts an **incarnation**, an interval of 10^9 revisions. Four rules keep incarnations apart, for every kind of token:

| Rule | Covers |
|---|---|
| Every request carries the end of the interval that its gateway knows, and the shard refuses it at a higher revision. The gateway answers `unavailable`, and addresses later requests to the successor | Copies that are delayed between nodes, and gateways that are cut off |
| A request that could take effect twice [names its incarnation](../../docs/reference/api.md#incarnations), or reaches only the first | Copies that are delayed before their gateway reads them, retries and an application's repetitions |
| A node answers `unavailable` to a creation without an incarnation for 1 s after it has learned of the name's deletion | Creations in the sockets of a paused node, if it reads them within that second |
| A node accepts a replica's answer without a read barrier only under a **read lease** of 5 s. It renews the lease every second, by a strong read that proves its copy of the catalog current. Without one, eventual reads are strong, and each feed or request for the incarnation passes a read barrier every 5 s | Replicas and shared feed polls that are cut off |

A deletion waits until every node has [confirmed](../../docs/internals/control-plane.md#tokens) it or 5 s have passed, and then for 1 s more. So when it returns, no node
returns the rows, and the nodes that have confirmed accept a new creation. The SDKs cache an incarnation for that second, so they bind no later call to the deleted database.

### Fences

A node's copy can be outdated, so the shards enforce a revocation. A revocation, a rotation, a retired admin token and a node's removal each add a
**fence** to a log in the catalog. A confirmation commits the latest 256 on every shard, with a **floor** in place of the earlier ones.

| Who | Rule |
|---|---|
| A request | Carries the id of its secret, and the sequence number of the copy that accepted it. So does each catalog write of an administration call |
| A leader | Refuses a fenced secret, a fenced sender, and a sequence number below the floor. It confirms a fence once that is durable and no such write is in flight |
| A new shard | Gets all fences before its first database. A move also carries those of its source |
| A node | Needs a **lease** for answers that no leader checks: eventual reads, feeds, metrics and administration calls. It lasts 5 s from a read barrier at any shard, whose fences the node then applies |
| The confirmation | Returns 6 s after the last shard, when the earlier leases have expired. It names the members of each shard that has not confirmed within 7 s |

A node that cannot reach the catalog sends a revocation directly to the shards. The catalog gets it once the partition ends.

### A node's copy

The nodes of each region form a tree, in which a node has up to 8 children. Only its two **roots** read the catalog, so the
catalog leader's work grows with regions and not with nodes. Replicas of the catalog and of the control shard are leaves.

A node reads the records from its parent in pages, adds the events that cover the time of that read, and then follows the
parent's events. A parent keeps 4 MiB of them, and a node that is further behind reads the records again.

| Event | Reaction |
|---|---|
| The parent disconnects, or passes on no page for 3.5 s | The node takes the next of its candidates, about 12 nodes nearer to the roots. A transfer continues there with the next page |
| Fewer than two candidates answer | The node becomes a root, after 250 ms for each node before it |
| A root has no copy, or cannot reach the catalog | It also asks a few random nodes of any region, including those that only its `spec.json` or its controller names, so an empty disk gets a copy while the catalog is down |
| Only one peer with a copy answers, or any answer names a peer as removed | The node does not copy from that peer |

The file that holds the copy is versioned and checksummed: an interrupted append is ignored, and a damaged file is discarded.

A stale copy cannot give a wrong answer about a database. A created name keeps its id forever and the shard decides whether that
id is deleted, so a hit always reaches the authority. A miss causes a strong read of the catalog. It goes up the tree, where
each node merges the misses of its children into its own next read. A silent parent delays it by 1.5 s.
Answers that no shard confirms come from the catalog itself: a list, a description whose revision the leader does not report or that
shows a move, the refusal of an unknown region, and the refusal of an `admin` token for a later database of its name.

| While a node cannot reach the catalog, also after a restart | Result |
|---|---|
| Commits, reads, feeds and descriptions of databases in its copy | Work. Two [known issues](../../docs/operating/known-issues.md): a [sole voter that has restarted](../../docs/internals/replication.md#when-a-shard-waits) waits, and after 5 s eventual reads need the leader |
| The admin token and tokens in its copy | Work, unless a reachable shard has their fence. Answers without a leader need a quorum of some shard |
| The description of a database that has changed, is moving or has no leader | `unavailable` (retryable) after 5 to 7 s |
| Other well-formed names, regions and tokens | `unavailable` (retryable) after 5 s |
| Creating, deleting and listing databases; managing tokens | `unavailable` (retryable). A revocation answers 202, and takes effect on the reachable shards |

### Limits and costs

| Item | Value |
|---|---|
| Databases in one bulk creation | 100,000 |
| Databases in one list page | 10,000 |
| Regions | 256 |
| Strong reads for misses, per node and its descendants | One per 20 ms with up to 1,000 names, and as many for tokens; more are refused with `overloaded` |
| Requests to the shards for a confirmation of tokens | One for each idle shard, and usually two for a busy one |
| Sequential round trips for each 10,000 databases of a creation | 4 to the catalog and 2 to the shards |
| Idle traffic per node | Three requests to its parent every 2 s |
| Memory per database and node | About 200 bytes |
