# `client-authority-boringssl.crt` does not constrain IP addresses

**Open.** Found with [the name constraints](credentials.md). `certificate_for_boringssl_is_invalid_for_a_foreign_address` shows it.

- **Effect.** The holder of `founding.json` can impersonate any server that such a client reaches by its IP address.
- **Attempt.** With constraints on addresses, gRPC for Python refused every node with `unsupported name constraint type`. The file exists only to omit them.
  Clusters whose hosts are DNS names use `client-authority.crt`, which has them.
