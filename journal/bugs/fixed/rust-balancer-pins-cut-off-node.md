# Behind a load balancer, a Rust client stayed on a node that had lost its peers

Found by model-run tests of the clients. Each call was `Unknown` after 30 s, while a new client committed in 5 ms. With a paused node, or
after a NAT had lost all connections, calls waited 20 s for the keep-alive.

**Cause.** The client replaced a connection only after it had failed. A node without peers still sends heartbeats.

**Fix.** Silence, a timeout or `Unavailable`, also of a unary call, starts a readiness check on the connection (`health.rs`). While it
fails, the client probes a new connection, and switches if that gets a better response. Heartbeats report an unready node, because an
HTTP/2 proxy can pass the probe to another node than the stream.

**Rejected.** Reconnecting after every timeout would repeat the calls of all databases, and their transfers, while one database is
unavailable. A node that ends its streams when it is unready would stop serving its healthy shards.

**Cost.** Each client that uses an unready node opens about one connection per second to it.

**Tests.** `crates/kuroshio-client/tests/sdk/health.rs`.
