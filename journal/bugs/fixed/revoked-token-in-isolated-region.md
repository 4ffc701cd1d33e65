# A revoked token kept working in a region that was cut off, and nothing could end it

**Partly fixed;** the rest is a stated limit. Found by model-run tests.

- **Attempt.** A node accepted scoped tokens only under its read lease of 5 s from the catalog. On real processes, the cut-off region then answered 503 to the revoked token, and also to a valid one.
- **Why no rule can work.** Cut off a region, and then either revoke a token outside it or do nothing. The region has the same state and receives the same messages in both runs. In the second it must accept the token,
  because commits need no catalog. So it accepts it in the first too. That revocation answers 202, and `kuroshio token revoke` exits with 1.
- **Fix of the rest.** A revocation that is sent inside the region [fences its shards](../../decisions/token-fences.md), and a token can expire.
- **Tests.** `revocation_inside_a_cut_off_region_fences_its_shards_and_reaches_the_catalog_later`, `expiry_ends_requests_and_streams_without_the_catalog`.
