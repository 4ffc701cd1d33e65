# Input that was ignored, and output that was rounded

**Problem.** Tests against the running program found wrong results that needed no failure. A `pop` with `into` destroyed the
item at its destination. `"ttl_ms": null`, which is how JavaScript writes NaN, made a permanent key. `db show --json` wrote
sequence 2^53 + 1 as a number. A listed key with a negative NaN did not read back.

## Overwrites

A bundle cannot name the destination of a `pop` or a `push`, so no check could protect it. All three evaluators had the
same overwrite, and the simulator's generator moved only pushed keys, which never collide.

| Option | Verdict |
|---|---|
| Skip the colliding entry | The queue is no longer first in, first out |
| Give the moved entry a new key | The caller can no longer derive the destination from the result |
| Reject with `key_exists` | Chosen. It costs no fetch, because the quota already needs the old row |

A `pop` removes all its entries before it writes any, so a move into its own prefix still commits. KV Connect's versionstamped
set still overwrites, as its specification says. With recurring keys in the generator, 42% of 1,500 seeds reach the
rejection, and 107 of 250 catch the planted overwrite.

## `null`

| Option | Verdict |
|---|---|
| `null` is absent, with a list of exceptions | The earlier rule. The list had the four bounds, and missed TTLs, limits, range ends and settings |
| `null` is always refused | It breaks the paging loop that passes `cursor` back |
| `null` is refused, with a list of exceptions | Chosen: a new field is safe unless its author opts out |

The cost is that a Go client must omit a nil `checks` slice. It gets a 400 that names the field, whereas a function that
returned `None` in place of its checks got an unconditional commit.

## Other cases

- Protobuf keeps the last member of a `oneof`, and reads an unset range end as empty bytes. Either made a check vanish.
- Only three HTTP routes parsed their query string, so `read?consistency=eventual` and `commit?ttl_ms=5` were accepted.
- `GET /v1/cluster` wrote random 64-bit disk ids as numbers. Only the reply changed; the files keep their form.
- A NaN key part has 2^53 - 2 encodings. Normalizing them on write would not help stored keys, so the JSON form has the bits.
- `limit` and `wait_ms` stay accepted on feed streams. They shape pages, and a stream returns the same events without them.
- Of 126 respelt bundle, workload, plan and node files (line endings, encodings, number forms), none was misread.
