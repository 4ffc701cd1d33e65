# One unreadable sector in an owner, identity or watermark file ended every start

- **Found by** model-run tests of the core.
- **Cause.** [The earlier fix](unreadable-sector-crash-loop.md) covered only the log and the store. For these files `EIO` counted
  as a lack of access.
- **Fix.** If such a file stays unreadable while a new file beside it works, the start renames it and treats it as absent.
- **Test.** `unreadable_owner_or_identity_file_counts_as_damaged`.
