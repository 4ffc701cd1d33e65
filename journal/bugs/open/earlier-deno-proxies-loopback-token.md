# Deno before 2.7.14 can send the token of a loopback URL to `HTTP_PROXY`

**Open.** It is the remainder of [the bypass of Deno's proxy](../fixed/deno-sends-loopback-token-to-proxy.md). `tests/known-issues/earlier-deno-proxies-loopback-token.mjs` shows it.

- **Trigger.** `HTTP_PROXY` or `ALL_PROXY` is set, `NO_PROXY` lacks the host, and the program has no permission to read them. With that permission, `new Client` throws.
- **Cause.** Deno's `fetch` takes its proxy from the environment, and no option disables that.
- **Attempt.** The `node:http` of those versions [ended the process when a gateway failed](../fixed/node-failure-ends-earlier-deno-client.md).
