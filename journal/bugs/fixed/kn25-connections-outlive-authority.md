# Connections between nodes outlived the rotation of their authority

- **Found by** reading.
- **Symptom.** A peer with a certificate of the retired authority kept its connections until a restart, also after `cluster confirm`.
- **Cause.** A reload changed only later handshakes.
- **Fix.** A reload that removes an authority closes every TCP, QUIC and liveness connection, and those whose handshake has begun. All of them may have an old certificate. `rotate certificates` closes
  none, because the earlier certificates stay valid under the same authority.
- **Cost.** Each link reconnects at `finish`. TCP loses no message; between regions, those in flight are retried.
- **Test.** `closes_the_connections_of_a_retired_authority`.
