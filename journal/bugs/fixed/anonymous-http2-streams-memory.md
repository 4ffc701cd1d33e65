# HTTP/2 streams without a token exhausted a node

Found by model-run tests of the guards.

**Symptom.** 30 connections with 16,000 unread `/healthz` streams each took a node of 512 MiB to about 1,000 MiB.

**Cause.** Only a request body reserved memory. A stream, its task and its head counted nowhere.

**Fix.** `connection/admission.rs` reserves every request before it is routed, in the share of its token. Requests without a
known token share 4 MiB. One small request per connection needs no reservation, so probes and new tokens are never excluded.
`h2` holds memory in four further places, and each has a bound:

| Memory in `h2` | Bound |
|---|---|
| Streams that it decodes before it returns the first | `frame_limiter.rs` ends its input after each header block |
| Its tables, which never shrink | `stream_table.rs` keeps their peak reserved, and [retires](past-bursts-fill-request-share.md) a connection whose unused part exceeds a limit |
| Frames for a socket that accepts nothing | They count toward those tables. Reading stops when they do not fit |
| Unread bodies and trailers | `request_body.rs` moves bodies to a reserved buffer, and discards trailers |

**Failed attempt.** The first version still peaked at 255 MiB, because `h2` remembers up to twice `MAX_STREAM_COUNT` refused streams per
connection. It now remembers 32. By its source, it also keeps a reset stream that waited for the connection's window, so those
[count too](cancelled-replies-exhaust-share.md).

**Rejected.** A low `SETTINGS_MAX_CONCURRENT_STREAMS` would queue Deno's calls behind its watches, and `h2` cannot raise it after
authentication.

**Cost.** One more hash of the token per request, a copy of each HTTP/2 head, and 8 KiB per HTTP/2 connection. None was timed. A token can
hold about 3,500 HTTP/2 streams on a node of 512 MiB, and about 10,000 with 2,400 MiB.

**Tests.** `unread_anonymous_streams_are_bounded_and_exclude_no_other_client` and
`input_is_not_read_without_a_bound_while_the_client_accepts_no_output`.
