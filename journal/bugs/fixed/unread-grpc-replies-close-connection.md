# An `h2` client closed its connection beside many unread gRPC replies

Found by a model-run test. It was the remainder of the [fix for small frames](../../decisions/ordinary-clients.md#small-frames).

- **Cause.** `h2` 0.4.21 charges each unread DATA frame below 256 bytes that lacks END_STREAM, up to half of the connection's window. A gRPC reply ends with
  trailers, so its DATA frame never has that flag. The limit was about 130 replies with a window of 64 KiB, and about 10,000 with `tonic`'s 5 MiB.
- **Fix.** Unary replies and the messages of `WatchChanges` are padded to 256 bytes with the reserved field 19999, if the `user-agent` names `tonic` or is absent. Flow control then bounds them.
- **Cost.** Those clients receive larger replies. Other libraries get no padding, because some compare and keep unknown fields. Neither does `Exchange`, which the Rust SDK always reads.
- **Test.** `unread_grpc_replies_keep_their_connection`.
