# An `h2` client closes its connection beside many unread gRPC replies

**Open.** It is the remainder of the [fix for small frames](../../decisions/ordinary-clients.md#small-frames).

- **Cause.** `h2` 0.4.21 charges each unread DATA frame below 256 bytes that lacks END_STREAM, up to half of the connection's window. A gRPC reply ends with
  trailers, so its DATA frame never has that flag. The limit is about 130 replies with a window of 64 KiB, and about 10,000 with `tonic`'s 5 MiB.
- **Possible fix.** Pad each reply to 256 bytes with an unknown field. That multiplies the size of small replies for every client, to help only one that does not read.
- **Test.** `unread_grpc_replies_keep_their_connection` is expected to fail.
