# Past bursts on connections with a watch filled their token's share

Found by model-run tests of the clients.

- **Symptom.** 60 Deno connections with one watch each had once made 500 concurrent reads. The idle node then refused every large Rust commit of that token.
- **Cause.** The stream tables of `h2` never shrink, so their peak stays reserved. Only a connection without any stream was closed to free them.
- **Fix.** Each connection counts its unused entries toward a limit of the node every second. Beyond it, the connection is retired with its watches.
- **Cost.** Those watches pause for about 1 s, and a table is freed after 5 to 15 s instead of at once.
- **Later.** Connections with an event stream or a gRPC stream [are retired too](permanent-streams-keep-tables.md). That entry names the test.
