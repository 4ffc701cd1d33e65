# A claim never delivers a key above 2,022 bytes

**Found by** reading, as the remainder of [a claim that its own entries rejected](../fixed/claim-rejected-by-its-own-entries.md).

**Symptom.** A claim passes such an entry, and gets `result_too_large` once no other remains. A `pop` delivers it. No key that `push` creates under a valid prefix of a claim is that long.

**Cause.** The key of a lease is 26 bytes longer than that of its entry, and no key may exceed 2,048 bytes.

**Attempt.** The evaluator permitted leases of up to 2,074 bytes, and a claim then delivered a key of 2,048 bytes. The limits of requests were unchanged. Two programs of `3fea47d4` failed on that lease:

| Program | Result |
|---|---|
| `kuroshio commit` with the acknowledgment | `invalid_request`: "the encoded key has more than 2048 bytes". Its consumer would get the entry again after every lease |
| `kuroshio restore` of a backup with the lease | Exit code 1: "mutations[1].key has 2074 bytes, expected at most 2048". One lease makes the whole restore fail |

The released clients have that limit built in, so a higher one on the gateways would not help them. Both results are worse than the bug.

**Not built.** With a hash in place of the rest of the key, the consumer loses the entry's name, and an erasure cannot find the entry by its key before the claim.

**Test.** `claim_delivers_the_longest_key` in `crates/kuroshio-pipeline/src/tests/claims.rs` is expected to fail.
