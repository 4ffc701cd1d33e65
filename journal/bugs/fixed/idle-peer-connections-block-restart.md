# Idle connections to the peer port kept a node from rejoining

Found by model-run tests of the open leads.

**Symptom.** With 800 silent TCP connections to each peer port, a restarted node was still recovering after 45 s.

**Cause.** The listener accepted nothing while 256 handshakes were pending, each for up to 10 s. QUIC ignored new handshakes at 1,024.

**Fix.** Both keep accepting. At the limit, the oldest handshake of the address with the most is closed. For TCP, silent connections
form a group of their own, so they do not displace a peer on the same address.

**Cost.** A client on a peer's address that sends 256 partial handshakes during each of that peer's can still displace it.

**Tests.** `unfinished_tcp_handshakes_exclude_no_peer` and `unfinished_quic_handshakes_exclude_no_peer`.
