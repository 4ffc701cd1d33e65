# Idle streams excluded large gRPC commits

Found by model-run tests of the clients.

**Symptom.** With 3,400 idle streams of its token, `kuroshio commit` of 900 kB failed after 30 s.

**Cause.** An incomplete `Exchange` message could use three quarters of the budget of open requests, and streams nine tenths.

**Fix and test.** Streams have [their own budget](second-token-streams-refuse-commits.md).
