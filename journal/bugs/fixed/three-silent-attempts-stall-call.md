# A busy TypeScript client stopped retrying a call after three silent attempts

- **Found by** model-run tests of the SDK's fixes.
- **Cause.** [An attempt at that limit was replaced](silent-pooled-sockets-stall-call.md) only if its whole URL was silent.
- **Fix.** It is also replaced if it has received nothing while other requests to its URL have.
- **Test.** `a call continues after three silent attempts while their URL serves others`.
