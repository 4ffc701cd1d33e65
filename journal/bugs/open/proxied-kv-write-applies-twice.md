# A Deno KV write without a request id applies twice behind a proxy that the settings admit

**Open.** It remains after [the guard against re-sending](../../decisions/kv-resend-guard.md). `resent_kv_write_without_a_request_id_applies_once` shows it.

- **Trigger.** `allow_proxied_kv_writes`, or `no_http_proxy` with a proxy that reproduces a direct client's signature. The default settings refuse such writes.

## Why it has no fix

Take two runs. In each, a `sum` arrives through a proxy, commits and is answered, and then the same bytes arrive again. In the first run the reply was lost behind
the proxy, and the client re-sent the write. In the second the application made another call. KV Connect has no request id, and the proxy ends the connection and
acknowledges every PING itself, so the node has the same inputs in both. [At most once](../../../docs/guides/deno-kv.md#a-write-applies-at-most-once) demands one addition in the
first run, and an acknowledged commit demands two in the second.

The node can only refuse such writes, which is the default. It cannot refuse a proxy whose bytes equal a direct client's without refusing that client.

| Option | Result |
|---|---|
| Derive the request id from a hash of the bundle | Built. It passed the test, but repeated calls returned the first outcome and had no effect. `deno_gets_the_results_of_its_local_store` and `versionstamped_set_does_not_overwrite_an_existing_key` failed |
| The same within a time window | Not built. Equal calls can follow each other faster than a re-send does |
| Refuse a write that equals a recent one | Not built. A counter could then not be incremented twice in that time |
