# On Deno 2.1 to 2.5, the failure of a loopback gateway ended the client process

Found by a model-run test. It was a regression of [the bypass of Deno's proxy](deno-sends-loopback-token-to-proxy.md).

- **Symptom.** A truncated response ended the process with an uncaught error. Also, no connection was reused, a process with timed-out attempts never exited, and `http://[::1]` got no reply.
- **Cause.** The SDK used `node:http` on every Deno that has it. In those versions it is an emulation, whose body reader rejects without a handler.
- **Fix.** The SDK uses it from Deno 2.7.14, the earliest version that passed the fault tests. On earlier ones, `new Client` refuses a loopback `http` URL that the environment would send to a proxy.
- **Remainder.** [Without the permission to read the environment](../open/earlier-deno-proxies-loopback-token.md).
- **Test.** "on an earlier Deno, a loopback URL uses fetch, and is refused if that would use a proxy". It replaces the version's name, because CI installs one Deno.
