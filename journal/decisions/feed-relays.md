# Feed relays, filters and shared streams

## Problem

Every gateway with a subscriber polled the voters, one page per round trip. An event that just missed a poll took 1.5 round trips, and a feed of more than a
page per round trip fell behind without limit. Each subscriber got its own copy and encoding of every event, even of those that it had filtered to nothing.
The figures are in [the measurements](../measurements/feed.md).

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Several pages in flight | Polls for consecutive ranges beyond the head. A range is full late or returns in part, and its remainder takes another round trip. They would also need an exemption from the refusal of a position beyond the head | The relay pushes, within a limit on unacknowledged bytes |
| Lost pages and failed relays | Retransmission and heartbeats. A relay that reaches its children but not the shard would pass them | The child polls the shard whenever pushes stop. That path exists anyway, and has the router's detours |
| The tree | A controller, and records in the catalog | A hash order from each node's topology. A disagreement only causes polls |
| A child behind its parent's window | Polls by the parent on its behalf | The parent skips ahead, and the child polls the gap |
| A new stream in an SDK | Restarting the shared poll. Each abandoned poll keeps its filter on the gateway for 5 s, so 500 arrivals would hold about 30 MB | The stream polls alone, and the larger group absorbs it before its next poll |

## What failed

- **The repair poll ended at the first early page.** It filled one gap per round trip. With 20% of the pushes lost, the simulator's delay reached 3.9 s within 5 s.
  A poll to the head fills all gaps, and the delay stays below 0.8 s.
- **An empty page without the leader.** The gateway compared whole positions to see whether a poll had advanced. After a bare sequence number the window adds
  the history, which counted as progress, so a cut-off gateway skipped the confirmation. The gateway tests used `after=0`, where both are equal. `kuroshio verify` found it.
- **Windows of equal size.** Each took as much of the budget as it left free. By calculation, the busiest of 100 feeds then kept 0.1 s, less than a round trip, so a remote
  subscriber that had left the window never returned to it. Busy windows now have equal durations.
- The first guess for that lag was the benchmark's thread count. It had 8 threads and used 4.
- **The Rust SDK merged the filters of two groups to learn whether they fit one poll,** under a lock. Beside 17,000 streams, a commit took 11 s. With a sum of sizes, it takes 5 ms.
- A planted empty page on followers was missed in 400 seeds, because the only subscriber at the head never asked a follower. It is now caught at seed 4.

## Limits

- Subscribers behind the window each read from the voters, one page per round trip, and share nothing. Hundreds of them raise the commit latency.
- The simulator runs the relays, windows and index, but not the gateway's choice between window and shard.
- A relay that delivered late, but steadily, was not replaced. [A later fix](../bugs/fixed/distant-subscriber-never-catches-up.md) does that, and reads ahead.
- A busy feed takes up to 200 polls and pushes per second even with one subscriber.

## Rules and parameters at `230ec7ec`

### Windows

A node keeps one **window** per feed: the events of the last 5 s. That time shrinks for all busy feeds as their
[budget](../../docs/reference/configuration.md#memory) fills. A window belongs to one revision of a database, and grows only by a page that starts at its last position. So it never mixes
incarnations or histories. It ends soon after its last reader, or when the shard refuses its position or stays unreachable.

- Streams, `kv.watch`, polls with a `wait_ms` of 1,000 or more, and waiting polls with `omit_empty` read the window.
- Each event is encoded once as JSON and once as Protobuf. A page concatenates those encodings.
- An index from keys and prefixes to the waiting subscribers wakes only those that select an event.
- A subscriber that the window has passed reads from the shard, and from a follower if the feed is busy. Nothing waits for it.
- Relays know no tokens. The gateway checks the subscriber's token and its [leases](../../docs/internals/control-plane.md) for every page.

### Relays

A quiet feed takes one long poll of the leader per node. From 30 events/s, where each 4 KiB count as one more, it is **busy**, and the node subscribes to a parent.
The parent pushes pages of up to 96 KiB, with up to 8 MiB unacknowledged, so an event reaches another region in half a round trip.

Each node derives the tree from its topology. A region's nodes are ordered by a hash of the database and the node, with the shard's members last, and
each relays to the next four. The roots of other regions spread over the first three of the home region. A follower's node polls its own replica.
The node of the shard's leader, or of any hot leader, relays nothing.

| Event | Reaction |
|---|---|
| A follower has no new event | It holds the poll for 20 ms, and then passes it to the leader. Only the leader returns an empty page |
| A pushed page is missing for 30 ms, or none arrives for 250 ms | The node polls the shard. Relays never retransmit |
| Polls return events for 2 s, and the parent pushes none | The node uses the next candidate for 30 s |
| Acknowledgments show a queue on the link | Pages take the link's stream, which yields to commits |
| The parent's window has passed a child | The parent continues from its oldest event, and the child polls the gap |
| A child does not renew its subscription for 1 s | The parent forgets it |
