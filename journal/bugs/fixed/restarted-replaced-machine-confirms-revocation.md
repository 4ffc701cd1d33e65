# A replaced machine that started again confirmed a revocation for its paused successor

- **Found by** a test of [the earlier fix](replaced-machine-confirms-revocation.md) on real processes. The revocation returned 200, although the successor lacked it.
- **Cause.** A peer accepted an unknown process if nobody answered at the node's address, and did not ask at all after its own restart.
- **Fix.** A peer probes the address for every process that is new to it. If the probe times out or has no route, it closes the connection. It sends no notice of a
  replacement, because a slow probe proves none.
- **Rejected.** Comparing disk ids: a successor that is installed from `nodes/NAME` has the founding id too.
- **Test.** `new_process_of_a_node_is_refused_while_its_address_is_silent`.
- **Costs.** One more handshake per peer after a start. A node whose address drops its peers' packets stays out of its region, although it can dial them.
