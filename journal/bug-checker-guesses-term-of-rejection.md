# The checker expected `key_exists` for a rejection by a new leader

- **Found by** two of 20,000 fresh simulator seeds, during the work on [watermarks](watermarks.md). The server was right.
- **Cause.** A rejection has no versionstamp. If its feed event was trimmed, the checker assumed the term of the previous commit. After
  an election, the push of the bundle generated another key than the one that the workload had written in advance.
- **Fix.** Such a rejection may also have a later term. Both seeds then passed on that commit. No fixed test covers the case.
