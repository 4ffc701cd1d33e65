# Routing

## Problem

A request must reach a leader in another region in one trip, through failovers and dead ingresses, with connections
that grow with regions and not with nodes.

## One state machine for gateway and ingress

The first sketch had two. An ingress that meets a moved database must relay to another region, and a gateway in the home
region must find the leader, so each needed the other's logic. `Router` picks the role per request.

- **Leader discovery by query.** A leader could announce itself to its region, but with 110 nodes that is 110 messages
  and connections per election. A router instead asks the three members, and only while it has unanswered requests and
  the leader has been silent for 80 ms. Within a term it believes only the leader itself: followers keep naming a leader
  that has stepped down, and following their hints would re-send every held request in a loop.
- **No cache of moves.** The catalog's feed corrects routes within a second, and a cache can cycle after a move back.
- **Tokens start at a random number**, so a late reply to the previous process cannot complete a request of this one.
- **A congested link gets no retransmission.** The first version sent three copies per request into a link that CPU
  starvation had made congested, and so kept it congested for over 120 s. `kuroshio verify` found this as a liveness
  failure.

## Through one ingress, or directly to the leader

With three nodes per region, a gateway has a link to every possible leader. `routing.prefers_leader` uses it.
`arcade.toml` at 100,000/s, 27 nodes on a 32-core AMD EPYC VM, 1% loss, 8 ms disk, 10 s, one run per row. Latency is
remote commit minus RTT.

| Series | Route | p50, ms | p99, ms | Server CPU, µs | Host wait, vCPU s |
|---|---|---|---|---|---|
| 1 | Direct | 27.6 | 105.2 | 197 | 61 |
| 1 | One ingress | 21.3 | 40.1 | 204 | 25 |
| 2, nodes pinned | Direct | 18.8 | 53.0 | 200 | 19 |
| 2, nodes pinned | One ingress | 27.9 | 63.7 | 185 | 128 |

The time for which the host withheld the vCPUs explains more than the route does, so these runs do not separate the
two. The transport alone does (`transport-cpu.md`): 61 µs per request and reply over 24 thin links, against 7 to 10 µs
on a busy one. The extra hop shares its TCP writes with Raft, and waits about half an event window each way (0.3 to
0.7 ms in all, computed). One ingress is the default, and it is also how any region above three nodes behaves.
