# One node without peers reduced a sequential Rust caller to one commit per second

Found by model-run tests of the clients. Every second commit took 2 s, for the whole partition.

**Cause.** The node's heartbeats kept it in the rotation. Only feed polls remembered a timeout.

**Fix.** Calls avoid a gateway while its [readiness check](rust-balancer-pins-cut-off-node.md) fails. Later retries still reach it,
because an unready node may be the only one that serves their database.

**Tests.** `unready_gateway_is_avoided_until_it_is_ready`, `unready_gateway_keeps_its_stream_and_gets_retries`.
