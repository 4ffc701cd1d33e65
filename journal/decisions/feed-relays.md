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
- A relay that delivers late, but steadily, is not replaced.
- A busy feed takes up to 200 polls and pushes per second even with one subscriber.
