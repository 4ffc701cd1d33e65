# Waiting writes took 10 to 30 times their reservations

Found by model-run tests of the clients and the gateway.

- **Symptom.** With the shard stalled, 3,000 commits of 1,000 deletions each held 300 MiB under a budget of 25.6. Deno's writes to a rate-limited database
  did the same.
- **Cause.** A request reserved its encoded size, but waited in decoded form, in KV Connect twice.
- **Fix.** Every interface reserves the decoded lists of a commit or read, for its token and its database (`decoded_size.rs`).
- **Cost.** Fewer bundles of many small mutations are admitted at once.
- **Test.** `waiting_requests_reserve_their_decoded_size_on_every_interface`.
