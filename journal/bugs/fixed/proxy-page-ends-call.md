# One proxy's 404 page ended calls that were waiting on a healthy gateway

Found by model-run tests of the clients. A commit was `unknown` and not retryable, and a `watchChanges` iterator threw.

**Cause.** A page was final once the call had made as many attempts as there are gateways.

**Fix.** It is final only if every gateway has sent one since a node last replied, and no attempt is open. Until then it counts as retryable, also at
the deadline. The Rust SDK already retried after every status that is not a node's.

**Test.** "a proxy's page ends a call only if every gateway has sent one".
