# Retries for one unavailable database kept other calls from leaving a dead gateway

Found by model-run tests of the clients. Up to 17 of 400 commits to a healthy database ended as `unknown` in the TypeScript SDK.

**Cause.** Every retry competed for the tokens of one budget, also after a refused connection. Timeouts of the slow database made the live gateways as
suspect as the dead one.

**Fix.** A change to an untried gateway after a network error needs no token, and a gateway that still sends replies ranks above one that does not. In
both SDKs, a database leaves 5 tokens to the others for each that it owes, up to 500. A budget per database was rejected, because thousands of
databases fail together and would multiply the retries.

**Cost.** The burst of a single database is 9,500 retries instead of 10,000.

**Test.** "a database that exhausts the retry budget stops no failover or retry of another", and `failing_databases_leave_tokens_to_another`.
