# A Deno KV retry with `expireIn` conflicted, and a type error read "Writes are disabled"

Found by model-run tests of the known issues.

| Symptom | Cause | Fix |
|---|---|---|
| The retry of a write with `expireIn` got 409 | The hash covered the absolute deadline, which the client computes on each call | The [hash](kv-retry-conflict.md) covers only its presence. Another `expireIn` cannot be told from a later retry |
| `sum` on a string reported disabled writes | After the response headers, the protocol has only that status and "unspecified" | A node of the home region checks the types before the headers, and answers 400 with the cause. Any later error is "unspecified" |
| A `commitVersionstamp` key overwrote a copied one | It was a plain set | The shard rejects it with `key_exists`, and the gateway repeats a write that has no request id |

**Costs.** In the home region, Deno's `sum`, `min` and `max` without a request id take one more local read. From another region that read would cross the WAN
a second time, so it is omitted, and Deno cannot tell a type error from an unknown outcome. The same holds for the size quota in any region. A write with a request id gets every cause.

**Tests.** `retry_matches_by_value_and_by_the_presence_of_an_expiry`, `rejection_over_http2_does_not_report_disabled_writes`, `versionstamped_set_does_not_overwrite_an_existing_key`.
