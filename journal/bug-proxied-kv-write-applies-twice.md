# A Deno KV write without a request id applies twice behind a proxy that the settings admit

**Open.** It remains after [the guard against re-sending](kv-resend-guard.md). `resent_kv_write_without_a_request_id_applies_once` shows it.

- **Trigger.** `allow_proxied_kv_writes`, or `no_http_proxy` with a proxy that reproduces a direct client's signature. The default settings refuse such writes.
- **Why it stays.** KV Connect has no request id, so a re-sent `sum` has the bytes of a second one. Deduplicating by content would drop intended writes.
