# Operations

Measurements are from a shared 32-core VM that was running other work.

## Stopping without an error over HTTP/1.1

**Problem.** The gateway closed idle HTTP/1.1 connections as soon as it began to stop. HTTP/1.1 can announce a close only in a
response, so a request that was already on its way failed, and a plain client cannot tell whether it took effect.

**Choice.** The gateway closes its listener first, and serves the connections in its backlog. Every later response has
`Connection: close`, and a connection without a request closes after 500 ms. A client then meets only a refused connection, which
is always safe to retry elsewhere.

Six restarts in a region of three nodes with an 8 ms fsync, under 24 keep-alive clients with 5 ms between requests and no retries:

| Version | Commits | Client errors | Slowest commit | Stop of all nodes |
|---|---|---|---|---|
| Close at once, wait up to 2 s for a successor | 4,242; 2,906 | 22; 41 | 64; 158 ms | 0.60; 0.64 s |
| Announce the close, wait 250 ms without a possible successor | 3,965; 3,851 | 0; 0 | 61; 157 ms | 0.30; 0.31 s |

The versions ran alternately, and differ in other commits too. A third pair gave no result: the run of the old version reached a
40 s limit, for a reason that was not examined. A race remains for a client that sends exactly when an idle connection closes, as
with any HTTP/1.1 server; `stop_delay_ms` removes it behind a load balancer.

## The disk reserve

**Wrong guess.** A reserve of 10% of the file system, at most 4 GiB, measured every 500 ms, was expected to keep deletes working.
On a 768 MiB tmpfs with one writer of 1 MB bundles, the node noticed the 77 MiB reserve at 25 MiB free, resumed a second later,
and died 1.5 s after that, while RocksDB wrote a table file. Refusing growth does not stop compactions, and a universal compaction
of the feed writes a second copy before it deletes the first. On a large disk the same would stop all three replicas together.

**Choice.** The reserve is the fixed part plus what compactions may still write: the size of the universal tables, up to one
leveled compaction of the others, and the memtables, minus the output that is already on disk. Within 1 GiB of the reserve it is
measured every 50 ms. The same test then stops growth at 344 MiB free, and deleting the database frees the disk. The cost is
capacity: about one more copy of the feed stays unused.

## Latency histograms

Prometheus buckets are too coarse to show 15 ms above a 150 ms round trip, and bounds that depend on the RTT cannot be summed over
nodes. So each gateway keeps one HDR histogram per home region, with 1% error, and a scrape derives two histograms with fixed
bounds from it: latency, and latency minus the RTT. Recording is one increment per commit and one lock per batch of results, with
the time that the router has already read; its cost was not measured separately.

## Collecting the status

| Option | Verdict |
|---|---|
| The browser asks every node | It needs CORS, and a route to every node with a trusted certificate |
| Nodes write their status to a system database | It fails when a quorum is lost, which is when it is needed, and costs commits without a viewer |
| The serving node asks over the links between nodes | Chosen for the page. While a page is open, that node has a connection to every other |
| The command asks every node's client port | Chosen for `kuroshio status`: it also tests what clients see |

## Rotation

The admin token's hash could be a catalog record, which would rotate with one command. But a node with an empty disk has no catalog
and would fall back to the founding token, and a leaked token could not be replaced while the catalog is down. So it is a file, and
shares the authorities' three steps and their check that every node has loaded the previous one.

Certificates between nodes do not expire: all would expire on the same day and stop the cluster, and a removed node is refused by
its id. Clients get a separate authority, so that no host name in a plan can yield a certificate that nodes accept.

## Format versions at `230ec7ec`

| What | The version is | With an unknown version |
|---|---|---|
| `spec.json`, `founding.json` | The field `format_version` | The node or the command refuses to start |
| `data/identity.json` | The field `format_version`, under a checksum | The node refuses to start |
| `data/log/owner.json` and `data/store/owner.json`: the cluster, node name, node id and disk id, under a checksum. A start writes an absent or damaged one, after it has checked the content | That of `identity.json` | The node refuses to start |
| The log | The first 8 bytes of `data/log/manifest`, under a checksum | The node refuses to start |
| The state store | Its key `format_version` | The node refuses to start |
| History segments and their index | The first byte of a segment's directory, under a checksum, and of the index's header | The node refuses to start |
| The state store's table files | The footer's RocksDB `format_version` (7) and checksum type (XXH3), which the program pins | The node refuses to start, unless a valid `N.synced` proves that no newer program wrote the file, which is then corrupt |
| Its `MANIFEST` | The record types, tags and column families | The node refuses to start |
| The [synced length](state-store.md#rules-and-parameters-at-230ec7ec) of `MANIFEST-N`, in `N.synced` | The layout: a length and its XXH3, each 8 bytes, little-endian. The seed is the table files' version × 256 + their checksum type | The file counts as absent |
| Its `OPTIONS` files | Never read | No effect |
| A replica's Raft state and applied position | Their first byte | The node stops |
| Raft entries, and the descriptor that covers all records of a database | Their first byte | The node stops |
| Records of the catalog | Their first byte | The node stops following the catalog, and serves from its copy |
| A [backup](../../docs/reference/formats.md#backups) | The field `format_version` of `manifest.json` | `backup` and `restore` refuse it |
| `watermarks/NAME.recent`, `watermarks/NAME.durable` | The first byte under the checksum | The file is ignored with a warning, as is a damaged one or that of another cluster |
| `data/catalog`, the node's copy | The signature `KUROCAT1` | The copy is discarded and fetched again |

A record that passes its checksum and does not decode, or a block with an unknown compression type, also stops the node and keeps the data.

The log may hold a record of [relocated entries](../../docs/internals/storage.md#the-log). Releases up to `46e4bfa` refuse to start on it.
They ignore the state store's key `pending_deletions` and the history's sizes of deleted records, which only schedule compactions.

An entry of 1 MiB or more may remove a deadline by the index of its key in the feed record. Releases up to `46e4bfa` stop at it.

A descriptor lists its unfinished [purges](../../docs/reference/api.md#purges). A feed record has their ranges, and an index in the table of rows has the later writes into them.

A [joint membership](../../docs/internals/replication.md#membership) sets the highest bit of its version number, and ends with its previous voters. Releases up to `46e4bfa` cannot decode it.

The catalog may hold the record of an [abandoned creation](../../docs/internals/control-plane.md#databases), one with the time of each name's latest deletion, and a counter of the inserted names. Releases up to `46e4bfa` cannot decode them.

A request record has the hash of its encoded bundle. For a KV Connect write with a request id, the hash covers canonical V8 values and
only the presence of each expiry. Its retry matches a record with either hash.

`node.toml` has no version. An unknown field is an error, so remove a new setting before a downgrade.
