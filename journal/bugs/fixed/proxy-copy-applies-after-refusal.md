# Behind a proxy that retries, a commit that ended as `overloaded` or `rate_limited` could still apply

**Found by** reading, after [the same bug in Deno's `fetch`](resent-commit-ends-as-rate-limited.md).

**Symptom.** A proxy delayed one copy of a commit, and relayed the refusal of another. The TypeScript SDK reported a call without an effect, and released the binding of its string id. The delayed copy then committed.

**Cause.** A refusal speaks only for the copy that gets it. The SDKs counted their own attempts, and could not see a proxy's.

**Fix.** A node without `no_http_proxy` names the address of the connection in each refusal and in the response to a batch. An SDK counts an attempt as having no effect only if that is its own socket's address.
Otherwise the call ends as `unavailable`, with the refusal in [a field of its own](stale-cache-fails-rate-limited-transaction.md). Retries, credits and `overload_timeout` are unchanged.
The Rust SDK's commits were never affected: it sends none before the head of its stream's response, after which a proxy cannot repeat the request. Its unary calls compare the address.

| Rejected | Reason |
|---|---|
| Detecting a proxy by `Via`, or by a token in `Connection` | A proxy need not add the first, and some relay the second |
| Trusting only nodes with `no_http_proxy` | Every direct client of a default deployment would lose `overloaded` |
| Cancelling the id | An overloaded database refuses that too, and it would forbid the retry under the id |

**Cost.** Behind a TCP load balancer or NAT, and wherever the TypeScript SDK does not know its socket, such as with `fetch`, a refused commit ends as `unavailable` until the nodes have `no_http_proxy = true`.
A client of an HTTP proxy learns that proxy's address. Nodes of `3fea47d4` send no address, and a proxy that removes the header hides itself, so both behave as before.

**Tests.** `sdk/typescript/test/proxies.test.ts`, on a real node, and `crates/kuroshio-client/tests/sdk/proxies.rs`.
