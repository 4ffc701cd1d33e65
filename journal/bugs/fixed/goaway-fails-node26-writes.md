# A busy node closed connections between bursts, which failed writes on Node.js 26

Found by model-run tests of the clients.

- **Symptom.** Without a fault, about 1 in 200 writes of `@deno/kv` threw `fetch failed`.
- **Cause.** While a quarter of the budget of open requests was reserved for any purpose, a GOAWAY followed the last reply of a burst, just as
  the client started its next requests.
- **Fix.** Only [unused tables beyond their own limit](past-bursts-fill-request-share.md) cause a GOAWAY, and only after seconds.
- **Test.** `busy_node_keeps_a_connection_between_its_bursts`.
