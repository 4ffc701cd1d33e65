# The retry of an identical Deno KV write got `request_id_conflict`

Found by model-run tests of the clients.

**Symptom.** After a process had created `{ price: 4.99 }`, its retry of a committed write of `{ price: 100 }` threw 409.

**Cause.** The bundle hash covered V8's bytes, which follow the engine's representation: 100 had become a double.

**Fix.** For a KV Connect write with a request id, the gateway supplies the hash, over canonical V8 values (`retry_hash.rs`, `v8/canonical.rs`).
The stored value keeps the client's bytes. After a conflict, the gateway asks again with the hash of the unchanged bundle, which the records of earlier releases have.

| Rejected | Reason |
|---|---|
| Omit V8 values from the hash | Another value under the same id would get `ok: true` |
| Sort properties | Readers see their order, and object references depend on it |

**Limits.** A record of an earlier release is certain to match only the same bytes and deadline. Values that nest more than 1,000 levels are compared
by their bytes. Node.js and Deno serialize nested typed arrays incompatibly, so those differ between the runtimes.

**Cost.** One byte in each commit between nodes, and a second round trip for a conflict.

**Tests.** `retry_matches_by_value_and_by_the_presence_of_an_expiry`, `retry_matches_a_record_with_the_hash_of_the_unchanged_bundle`, `forms_are_equal_exactly_if_the_values_are`.
