# GRPC's `CreateDatabases` refuses more than 16,384 definitions, although the documented limit is 100,000

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/grpc-bulk-creation-limit.py` shows it.

- **Class:** other promise (a valid request is refused; nothing is lost).
- **Trigger:** one `CreateDatabases` call with 20,000 definitions (489 kB). No fault. The brief has 60,000 databases.
- **Expected:** `grpc-status: 0`.
- **Actual:** `grpc-status: 3`, "the message has 20000 fields and list elements, expected at most 16384".
- **Cause:** `decode_bounded` (crates/kuroshio-grpc/src/decode.rs) applies `MAX_FIELD_COUNT`, the limit of an `Exchange` batch, to every request type.
  The Rust SDK does not show it, because `Client::create_databases` sends chunks.
- **Repeats:** 2 of 2. `--control` (16,384 definitions) succeeds, exit 0. The script needs a `curl` with HTTP/2.
- **Elsewhere (by reading):** `MAX_REQUEST_MESSAGE_BYTES` is a second, lower limit for definitions with long names or settings.
- **Fix:** give each request type its own limit, or state the limit of this call in kuroshio.proto and docs/control-plane.md.
