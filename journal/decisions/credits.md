# Credits from the leader in place of windows at the gateways

All figures are model-run, on a shared machine.

## The problem

In a region of 111 machines, one database went from 5,500 to 11,000 commits/s, and then completed 197 in 208 s. Every limiter acted on answers, and every timer acted on silence by sending more.
The simulator's `many_senders.rs` shows the same with `a86b05b0`: a goodput of 0, and 70,000 retransmissions for 9,000 commits.

## The design

[Overload](../../docs/internals/overload.md) states it.
