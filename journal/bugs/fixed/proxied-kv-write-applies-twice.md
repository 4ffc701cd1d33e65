# A Deno KV write without a request id applied twice behind a proxy that a setting admitted

- **Trigger.** `allow_proxied_kv_writes`, which waived [the guard against re-sending](../../decisions/kv-resend-guard.md).
- **Fix.** The setting is gone, and a node refuses to start with it. The gateway's own tests now use the signatures of stock clients.
- **Tests.** `write_that_is_resent_through_a_proxy_applies_at_most_once`, `invalid_config_names_the_field`.
- **Limit.** A false `no_http_proxy = true`, together with a proxy that reproduces a direct client's signature. None of the tested products does. The expected failure `sum_applies_once_behind_an_undeclared_proxy` has a proxy that does.

## Why the node can only refuse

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
