# Behind a retrying proxy that the client cannot detect, a refused commit can still apply

**Found by** reading, as the remainder of [the fix](../fixed/proxy-copy-applies-after-refusal.md).

- **Symptom.** A TypeScript commit ends as `rate_limited`, which excludes an effect. The proxy's delayed copy then commits.
- **Cause.** A refusal without `Kuroshio-Client-Address` counts as direct. It has none if the node has `no_http_proxy = true` or runs `3fea47d4`, or if the proxy removes it.
- **Why it is open.** To distrust those refusals would take `overloaded` and `rate_limited` from every client of such a node.
- **Tests.** Two expected failures in `sdk/typescript/test/proxies.test.ts`, for the setting and for the removed header. None runs `3fea47d4`, whose refusals lack the header in the same way.
