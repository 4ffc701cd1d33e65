# A revoked token keeps working in a region that is cut off; the revocation answers 202

**Open.** Found by model-run tests. It remains after the fix named below. `tests/known-issues/revoked-token-in-isolated-region.py` shows it.

- **Cause:** a region cannot tell a partition from an outage of the catalog, during which known tokens must keep working.
- [The variant with an old disk](bug-kb17-revoked-token-returns.md) is fixed.
