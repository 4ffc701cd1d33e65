# After a certificate rotation, the next restart of a node stalled gateways of other regions for 8 s

- **Found by** model-run tests of durability.
- **Cause.** The key of QUIC's stateless resets came from the private key at the start, so peers ignored the resets of the first
  process after a rotation.
- **Fix.** The first start stores it in `data/reset-secret`. The disk id was rejected as a source, because it is no secret.
- **Limit.** A node that loses its disk after a rotation still causes one such stall.
- **Test.** `reset_secret_outlasts_either_the_private_key_or_the_disk`.
