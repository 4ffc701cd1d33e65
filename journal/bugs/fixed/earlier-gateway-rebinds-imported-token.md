# Through a gateway of `3fea47d4`, `restore --keep-tokens` can rebind another tenant's imported token after a loss of the catalog

- **Found by** reading. It is the remainder of [a fixed bug](imported-token-reaches-copy-of-lost-database.md).
- **Cause.** That gateway describes no deleted database, so the command has only the token's issue time, which is from another cluster.
- **Rejected.** Without that proof, the backup of one database would keep no token in a cluster that has not been upgraded.
- **Remedy.** Upgrade the nodes before the restore. No finalization is needed.
- **Test.** `tests/known-issues/earlier-gateway-rebinds-imported-token.py`.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
