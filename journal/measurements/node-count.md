# Node count, and the cost of an idle node

All runs shared one 32-core AMD EPYC VM with other jobs (load average 20 to 100), so counts are reliable and times are not.

## Throughput per node

### Problem

270 one-core VMs completed 61% of the rate per node of 27 ([scale.md](scale.md)). The suspect was the hop from a gateway or an
ingress to the leader, which uses n - 1 connections in a region of n nodes.

### Method

`uniform.toml` at 2,000/s per node, one event loop, an 8 ms disk, in a network namespace with an MTU of 1,500. Packets are those
that nodes send or receive, per transaction, from the kernel's counters. Links between regions are left out of the first table,
because a node uses one per region at any size. Three alternating runs of one region:

| Version | Nodes | Packets | Between nodes: data | Between nodes: bare ACKs | From and to clients |
|---|---|---|---|---|---|
| Before | 3 | 5.3 to 5.4 | 3.1 | 1.2 to 1.3 | 1.0 |
| Before | 30 | 8.5 to 9.3 | 5.1 to 5.5 | 2.1 to 2.5 | 1.3 |
| After | 3 | 4.8 to 5.2 | 3.1 to 3.4 | 0.7 to 0.8 | 1.0 |
| After | 30 | 5.2 to 5.7 | 2.7 to 2.9 | 0.7 | 1.7 to 2.0 |

The ratio of packets was 58 to 62%, which is the ratio of the rates on the VMs. It is now 87 to 95%. The nodes' own CPU time
differed by only about 10% between the sizes, so the VMs paid for packets, mostly in their tunnels.

### Options

- **A send window per connection** (computed, not built). At 4,000/s a connection to one of 29 nodes carries a message every 3.6 ms.
  A window of 7 ms would only halve those packets, and add 7 ms to a commit.
- **Two hops on a grid** (not built) has 9 connections in place of 29, and doubles the forwarded messages.
- **Links to every node of other regions** would grow with the cluster.
- **Gateway affinity** (chosen). Gateway i of every region already uses ingress i. So the client can remove the hop, for remote
  databases too, by its choice of the gateway. Replies name that gateway.

Each change by itself, in 2 regions with 1% loss, one run per row:

| Variant | Nodes per region | Packets |
|---|---|---|
| All changes | 3 | 6.1 |
| All changes | 15 | 5.6 |
| No affinity | 15 | 9.2 |
| No preference for existing Raft peers in the founding plan | 15 | 6.0 |
| No pause between a busy client's batches | 15 | 5.6 |
| Affinity in a small region too | 3 | 4.6 |

- **The pause** did not change the sum in this run, in which the variant without it was slower and so batched more. It reduced the
  clients' data packets from 0.60 to 0.36, and costs a busy client about 1 ms.
- **Raft peers.** With equal zones a node now exchanges Raft messages with about 2 nodes. The controller does not keep that property
  when it moves or founds replicas.
- **One TCP connection for both directions.** After a simultaneous open, each node sent on a different connection, so no ACK could travel
  with data. We found it in a system call trace of an idle node. It is the whole difference between the rows with 3 nodes above.
- **Affinity stays off below 9 nodes.** The last row shows that it would raise the small cluster's rate too: against that row, the
  ratio is 82%. With `arcade.toml` on 27 nodes at 100,000/s it saved 5 and 9% of the CPU in two runs, with no usable latency figure. But
  with 3 gateways the bound of twice the even share protects nothing, so a hot database's leader would also be its only ingress, and
  those leaders are the limit at 1,000,000/s.

HTTP clients, unary gRPC calls and the TypeScript SDK still take the hop.

### A misleading latency

With affinity, the p99 of 30 nodes rose from 31–41 to 87–105 ms, in each of three runs. The generators' own send delay had risen as much:
they wrote to 3.5 times as many sockets, and on loopback each write wakes a node that can preempt the writer. With the generators on their own
cores, p50 was 13.6–13.8 against 16.2–16.8 ms, and p99 26–29 against 28–30 ms. A client on a machine without nodes does not have this problem.

## Idle CPU

### Problem

An idle node used 2 to 3.6% of a core, and the busiest 4.7 to 7%. The profile was flat. A wake-up costs 100 to 160 µs on this VM, with cold
caches, and a node had 130 to 440 per second. We expected the control shards to be the cause, but at 27 nodes the busiest were the members of
the mostly empty shards that span regions: a heartbeat there has copies, a reply with copies, and acknowledgments, each with a timer.

### Changes

They were measured only together. [The manual](../decisions/placement.md#rules-and-measurements-at-230ec7ec) has the result.

| Change | Effect |
|---|---|
| Quiescence: one heartbeat round per 2 s | Raft messages per node fell from 64 to 6.5 per s at 27 nodes |
| The router reads the state of the links when it has input | 10 timers per s fewer |
| An idle disk is measured every 2 s | 1.5 jobs per s fewer |
| Reports and catalog polls are aligned on the wall clock | A region's reports share fsyncs, and all regions' polls share a read barrier. The reports' jitter had prevented exactly that |
| A system poll is not checked before its reply is due | On a quiet link, each catalog poll had suspected its ingress and run twice |
| The WAN timer is moved when it is far too early | One wake-up less per keep-alive |

### Quiescence

The first sketch added the longer interval to each timeout: election, reachability, quorum, readiness, and the adaptive failure detector.
Suspending the replica's timer clock, which already skips pauses, changes none of them. The timers that must still run, such as the flush
and the decay of the detector, use a second counter.

A follower no longer notices a silent leader for 3 s. But a router already asks the members who leads after 40 ms without a reply, and
that query now ends the suspension. Under load the gaps were 70 and 71 ms for a killed leader and 355 and 386 ms for a paused one (27 nodes,
50,000/s). In a region of 12 nodes with affinity, where the paused leader is also the gateway, the slowest commit took 360 and 374 ms,
against 353 and 364 ms before. If that shard is idle as well, the SDK's `silence_timeout` comes first: about 650 ms in all (computed).

### What remains

Most of the remaining 60 to 90 wake-ups per s are the keep-alives of 24 to 40 QUIC links, and a third of those belong to the emulator. A
longer interval would delay the detection of a restarted peer, so it is unchanged.
