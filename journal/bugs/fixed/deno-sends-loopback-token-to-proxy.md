# On Deno, the SDK sent the token of a loopback `http` URL to `HTTP_PROXY`

Found by a model-run test.

- **Symptom.** The calls failed, and the proxy received the token unencrypted.
- **Cause.** Deno's HTTP clients take their proxy from the environment, and no option disables that.
- **Fix.** For such a URL, the SDK uses Deno's `node:http`, which ignores the variables. [Deno before 2.7.14](node-failure-ends-earlier-deno-client.md) keeps `fetch`.
- **Failed attempts.** Deno's `node:http` re-sends a request whose reused connection closes, so a commit that had arrived could end as `rate_limited`. The SDK therefore clears `reusedSocket`.
  An HTTP client with a `tcp` transport per URL also bypasses the proxy, but `deno test` reports it as a leak.
- **Test.** "the token of a loopback URL does not reach HTTP_PROXY" in `sdk/typescript/test/runtimes.test.ts`. Its other scenarios run on both transports of Deno.
