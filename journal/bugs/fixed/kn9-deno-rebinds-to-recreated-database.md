# One Deno KV write under a string id applied in two databases

Found by a model-run test of the manual's caveats.

**Cause.** The metadata exchange returned an endpoint with the current incarnation. Deno repeats the exchange every 60 s, not daily as announced, and re-sends a pending write to the new endpoint.

**Fix.** From cluster version 8, the endpoint names an incarnation only if the opened URL does: `/kv/NAME/incarnations/N`. A token of one database needs none.

**Rejected.** A refusal for one retry period after a recreation. The server cannot bound the re-sends.

**Cost.** On a recreated name, a client that uses string ids with any other token needs the new URL, which the error names.

**Test.** `metadata_exchange_never_binds_a_kv_client_to_another_incarnation`.
