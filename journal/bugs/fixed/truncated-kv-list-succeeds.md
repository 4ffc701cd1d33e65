# `@deno/kv`'s `list` ended early without an error

- **Found by** model-run tests of [reads that are encoded in parts](large-reads-exceed-memory.md), which caused it. No release has
  it. Behind nginx, 13 of 24 kills of the gateway during a reply above 4 MiB gave a short list.
- **Cause.** The reply had no `Content-Length`, so over HTTP/1.0 its truncation was invisible, and its success status came first.
- **Fix.** It has that header again, and ends with the status.
- **Test.** `large_read_is_encoded_in_parts_for_grpc_and_kv_connect`.
