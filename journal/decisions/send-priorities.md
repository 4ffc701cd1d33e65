# Raft messages ahead of tenants' traffic

## Problem

Appends, requests and results shared one queue per peer. Heartbeats left it, for a second connection, only after a peer had been
silent for 135 ms ([elections](elections.md)), and appends never did. In the simulator, with 2 s of read results queued from a leader
to its followers, ten successive commits took 295 ms on average. They now take less than 20 ms.

## Options

| Option | Result |
|---|---|
| A connection for Raft | Not built. Appends and replies would stop sharing packets, which are the main cost on small machines |
| Priorities in the send queue alone | A message still followed 4,185,097 bytes on a blocked loopback connection, all of them in the socket buffer |
| And `TCP_NOTSENT_LOWAT` of 128 KiB | Chosen. The same test sees less than 640 KiB |
| Whole messages in order of priority | Not built. An entry of 1 MiB would hold a heartbeat for 84 ms at 100 Mbit/s (computed) |
| Interleaved segments | Chosen. They cost 4 bytes per queue and write |
| Strict precedence | Not built. A follower's catch-up keeps the append queue full by design, and would starve all requests to that node. A lower priority gets a fifth of each write |

The urgent connection, its flag in the replicas' header and its timers are deleted.

Three nodes and their clients on one loopback interface, capped at 400 Mbit/s, were offered 500 commits/s of 64 KiB for 12 s. Neither this design
nor the previous one had an election (one run each, on a loaded machine). They completed 86/s in a debug build and 105/s in a release build.

## What remains

- The receiver's socket buffer is first in, first out. Limiting it would switch off the kernel's tuning. A slow reader is left to the
  election timeout, which follows observed silences.
- A lost TCP packet delays all three priorities.
- Between regions, an entry above 128 KiB has the first stream, but QUIC sends datagrams before any stream.
- A reply of the catalog that an ingress relays has the normal priority.
