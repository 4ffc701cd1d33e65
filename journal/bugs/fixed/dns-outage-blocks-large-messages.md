# While DNS failed, connected nodes timed out on every commit and read above 128 KiB

- **Found by** model-run tests of the operator's tools.
- **Cause.** Large messages use a connection that opens on demand. Every attempt resolved the name, and no earlier address was kept.
- **Fix.** `resolver.rs` resolves each peer in advance, and returns the last addresses if a lookup fails or takes over 100 ms.
- **Cost.** With slow DNS, one attempt goes to a peer's former address. A node that starts during the outage still knows no address.
- **Test.** `slow_or_failed_lookup_returns_the_last_address`.
