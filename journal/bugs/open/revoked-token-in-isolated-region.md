# A revoked token keeps working in a region that is cut off; the revocation answers 202

**Open.** Found by model-run tests. It remains after the fix named below. `tests/known-issues/revoked-token-in-isolated-region.py` shows it.

- **Attempt.** A node accepted scoped tokens only under its read lease of 5 s from the catalog. On real processes, the cut-off region then answered 503 to the revoked token, and also to a valid one.
- **Why no rule can work.** Cut off a region, and then either revoke a token outside it or do nothing. The region has the same state and receives the same messages in both runs. In the second it must accept the token,
  because "the admin token and tokens in its copy" work while a node cannot reach the catalog, without a time limit. So it accepts it in the first too.
- **The result is visible.** The API promises that no node accepts the token only after a 200. This revocation answers 202 and names the region's nodes, and `kuroshio token revoke` exits with 1.
- [The variant with an old disk](../fixed/kb17-revoked-token-returns.md) is fixed.
