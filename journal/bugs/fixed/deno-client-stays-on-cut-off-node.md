# Behind a load balancer, a Deno KV client without a watch stays on a cut-off node

Found by a model-run test. Behind HAProxy in TCP mode, no call of a connected Deno client succeeded for 70 s after its node was cut off.

**Cause.** Only a watch retired the connection of a cut-off node, so a client without one repeated its calls there.

**Fix.** A cut-off node closes the connection of each request that it refuses or that times out, on every interface: with a GOAWAY, or `Connection: close`. Health probes are exempt. The client recovered after 11 s.

**Cost.** While none of a node's replicas is ready, each retry needs a new connection.

**Test.** `feed_streams_end_and_failed_calls_close_their_connection_only_on_a_cut_off_node`.
