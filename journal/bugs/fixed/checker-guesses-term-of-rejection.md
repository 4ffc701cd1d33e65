# The checker expected `key_exists` for a rejection by a new leader

- **Found by** two of 20,000 fresh simulator seeds, during the work on [watermarks](../../decisions/watermarks.md). The server was right.
- **Cause.** A rejection has no versionstamp. If its feed event was trimmed, the checker assumed the term of the previous commit. After
  an election, the push of the bundle generated another key than the one that the workload had written in advance.
- **Fix.** Such a rejection may have another term, unless the commits or events before and after it show the same term and no move can lie between them.
- **Failed attempt.** The first fix always permitted the next term, which could hide a missed `key_exists`.
- **Limit.** After the last commit of a history with a trimmed feed, nothing excludes an election.
- **Tests.** `tools/kuroshio-checker/src/tests/terms.rs`.
