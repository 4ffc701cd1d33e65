# Ordinary clients: small HTTP/2 frames, generated code and process limits

## Small frames

`h2` 0.4.21, which Deno has from 2.9.9, charges each unread DATA frame without END_STREAM `256 - length` bytes, and closes the connection at half of its
window: about 10,800 frames. It tolerates only about 100 empty ones. After a pause of 4 s, 15,000 committed writes all threw.

| Option | Result |
|---|---|
| End a write's reply in its only frame | Chosen: 0 of 15,000 throw |
| HTTP/2's own padding | `h2` counts only the payload |
| Model the client's charges in the gateway | It learns of reads only from WINDOW_UPDATE, after a third of the window, which is more frames than the budget holds |
| Pad chunks to 256 bytes within their format | Chosen for watches, event streams and batches. Flow control and `SendWindow` then bound unread watches. An idle watch receives 256 bytes per 5 s instead of 4 |

[gRPC replies](../bugs/fixed/unread-grpc-replies-close-connection.md) were padded later. The empty first line of a slow batch is not: an `h2` client with about 10,000 of those unread on one connection still closes it.

## Generated clients

Compiling was not enough. The Go client had 32-bit times and `float32` key parts. The TypeScript client chose a variant by its required fields, so an `add`
also matched `delete`, and sent `prefix` as CSV. The Python client ignored properties beside an `allOf` of one element, such as a range's `limit`.
So the file has formats, typed enums, discriminators and named variants, and the tests run each client against a node.

A range page is 3 MiB only in unary gRPC calls, so that no other client gets a shorter result than before. Feed pages stay at 4 MiB, and gRPC splits them by their encoded size.

## TypeScript SDK

- **Connections.** `maxSockets` would queue failovers behind a silent gateway, and let one stalled database block every batch. So the limit applies to calls, by the part
  of a connection that each fills, before their first attempt. Calls under 1,000 characters, retries and long polls are exempt.
- **Slow clock.** After `request_id_expired` for a new id, later ids use the gateway's `Date`. The refused commit is not repeated under a new id, because the refusal
  does not prove that no copy committed. Trusting `Date` from the start would spread one gateway's wrong clock to its clients.
