# `client-authority-boringssl.crt` did not constrain IP addresses

- **Found with** [the name constraints](../../decisions/credentials.md). The holder of `founding.json` could impersonate any server that such a client reached by its IP address.
- **Cause.** Under a constraint on addresses, BoringSSL refuses every certificate that names one. The file existed to omit those constraints.
- **Fix.** The file is gone. `gateway.crt` has a second certificate of the same key, which names only `gateway.kuroshio.invalid`, and a node serves it to the clients that request that name.
  They trust `client-authority.crt`. Every authority already permits the domain `invalid`. `rotate authority prepare` removes the earlier file.
- **Test.** `certificate_for_the_alias_names_no_address`.
- **Cost.** Such a client needs one channel option. Copies of the earlier file stay unconstrained until their clients drop them.

The options, each run with grpcio 1.86.1:

| Option | Result |
|---|---|
| Permitted addresses, excluded addresses, or constraints on an intermediate authority | `unsupported name constraint type` |
| A DNS name beside the address in one certificate | The same |
| Destroying the key after the founding, or trusting the nodes' own certificates | The latter connects. But each new node and each renewal needs a new file in every client, and a rotation of certificates must give no client an error |
| A certificate with only a DNS name, and `grpc.ssl_target_name_override` | Connects. Chosen |
