# Writes without a request id, behind proxies and from other runtimes

The [rules that keep a stock write at most once](kv-connect.md) assume that the node's peer is the client, and that this
client does not re-send. The node checked only for four forwarding headers, which nginx and HAProxy do not add by default.

## Reproduction

32 workers added 1 to a new key per write for 4 or 8 s, while one TCP chunk in 200 was replaced by a reset.

| Client | Path | Resets on the side of | Writes | Applied twice |
|---|---|---|---|---|
| Node.js 20 | nginx 1.22 `proxy_pass` | The node | 596 | 1 |
| Node.js 20 | The same with `proxy_http_version 1.1` | The node | 573 | 4 |
| Deno 2.9 | HAProxy 2.6 `mode http` | The node | 3,434 | 15 |
| Deno 2.9 | nginx `grpc_pass` | The node; the client | 1,018; 9,335 | 0; 112 |
| Deno 2.9 | HAProxy `proto h2` | The node; the client | 2,012; 8,967 | 0; 81 |
| `@deno/kv` on Deno 2.9 | TCP | | 2,821 | 21 |
| `@deno/kv` on Bun 1.3 | TCP | | 3,683 | 26 |

A server that closes a reused connection after it has read a POST gets a second copy from the `fetch` of Deno 2.8 and 2.9 and
of Bun 1.2 and 1.3. It gets none from Deno 1.46 to 2.5, Bun 1.4 and 1.5, or Node.js 18 to 26.

## What reaches the node

| Sender | HTTP/2 settings, in order | HTTP/1.x headers |
|---|---|---|
| `Deno.openKv` 1.41 to 2.9 | 2 = 0, 4 = 2097152, 5 = 16384, from 1.46 also 6 | Not used |
| Deno's `fetch` | The same, with TLS; it adds `accept-language` | No `connection`; `host` at the end |
| Node.js 18 to 26 | Only 26 with TLS: 2 = 0, 4 = 262144 | `host`, `connection: keep-alive`, ..., `content-length` |
| Bun 1.5 | Not used | `Authorization`, ..., `Connection: keep-alive`, `User-Agent`, `Accept`, `Host`, ... |
| nginx | 1 = 0, 2 = 0, 4 = 2147483647 | `Host`, `Connection: close` or none, `Content-Length`, then the client's |
| HAProxy | 2 = 0, 8 = 1, 3 = 100 | The client's, in order, without `connection` |

## Options

| Option | Verdict |
|---|---|
| A longer list of signs of a proxy | HAProxy with `proto h2` changes no header at all, and every unlisted proxy or runtime would apply writes twice |
| Only a declaration by the operator | It says nothing about the runtime, and stays in place when someone adds a proxy later |
| Only signatures of known clients | A proxy that uses the client's own HTTP library can have the same signature |
| Signatures and a declaration | Chosen. An unknown sender gets a refusal with the remedies |

The signatures use what a proxy does not forward: the settings, or the position of `connection`. They leave further headers
open, because tracing libraries add some. The price is that a future client with another signature is refused until it is
added, and that a program that speaks KV Connect by itself needs a request id. A future runtime that starts to re-send under
an unchanged signature, as Deno's `fetch` did, would not be noticed.

Under the same resets, with and without TLS, Deno 1.41, 1.46, 2.0, 2.2, 2.5, 2.8 and 2.9, Node.js 18, 22, 24 and 26, and Bun 1.4
and 1.5 were accepted, and none of more than 150,000 writes applied twice. Caddy 2.11, from which no rule was derived, was
refused on both HTTP versions with its forwarding headers removed.
