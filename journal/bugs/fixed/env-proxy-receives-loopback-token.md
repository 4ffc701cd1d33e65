# With `NODE_USE_ENV_PROXY=1`, Deno sent the token of a loopback URL to `HTTP_PROXY`

- **Found by** a model-run test of [the bypass of Deno's proxy](deno-sends-loopback-token-to-proxy.md), on Deno 2.9.10.
- **Symptom.** Every call failed, and the proxy received the token unencrypted.
- **Cause.** With that variable, Deno's `Agent` takes the proxy of the environment unless it has the option `proxyEnv`. That of Node.js does not.
- **Fix.** The SDK passes an empty `proxyEnv`.
- **Siblings.** The guard for Deno before 2.7.14 missed three cases, which now throw: an empty `NO_PROXY` beside a set `no_proxy`, a network that starts with 127 but lacks the host,
  and a permission for only the upper-case names. It still refuses `NO_PROXY=.localhost`, with which Deno connects directly; the error names the entry to add.
- **Cost.** None.
- **Tests.** `the token of a loopback URL does not reach HTTP_PROXY` and `on an earlier Deno, a loopback URL uses fetch` in `sdk/typescript/test/runtimes.test.ts`. Both failed without the fix.
