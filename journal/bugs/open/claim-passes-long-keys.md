# A claim never delivers a key above 2,022 bytes

**Found by** reading, as the remainder of [a claim that its own entries rejected](../fixed/claim-rejected-by-its-own-entries.md).

**Symptom.** A claim passes such an entry, and gets `result_too_large` once no other remains. A `pop` delivers it. No key that `push` creates under a valid prefix of a claim is that long.

**Cause.** The key of a lease is 26 bytes longer than that of its entry, and no key may exceed 2,048 bytes.

**Why it is open.** No fix was built.

| Considered | Reason against it |
|---|---|
| A higher limit for the keys of leases | The released Rust SDK rejects the acknowledgment of such a key before it sends it, so its consumers would get the entry again after every lease |
| A hash in place of the rest of the key | The consumer loses the entry's name, and an erasure cannot find the entry by its key before the claim |

**Test.** `claim_delivers_the_longest_key` in `crates/kuroshio-pipeline/src/tests/claims.rs` is expected to fail.
