# Leads on final answers and incarnations

All are from model-run tests of `3fea47d4`.

| Lead | Verdict |
|---|---|
| A cancellation with an empty id is `not_committed` | Real, and [fixed](fixed/malformed-read-gives-false-not-committed.md) |
| An unknown patch `op`, score `mode` or member of a nested gRPC message is final | The same |
| `kuroshio commit` exits with 3 for a malformed retry | The same |
| The reads of a bound handle, and the repeated read of a commit, reach a later database | Real, and [fixed](fixed/delayed-uuid-commit-writes-successor.md) |
| Eventual reads go backward beyond 100,000 databases | Real in the tables of both SDKs, and [fixed](fixed/kn11-sdk-evicts-binding-of-unresolved-id.md). Not run on a cluster |
| After a `finalize` under a fast clock and a loss of the catalog's commits, every node appears silent until the clocks arrive | Not reproduced. The code permits it. The version then stays, so nothing is lost |
