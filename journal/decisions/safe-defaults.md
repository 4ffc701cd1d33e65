# Defaults that a warning covered for

Every caveat in the manual was read with one question: can a user who keeps the defaults get a wrong result, lose data or
leak it?

| Problem | Options | Choice |
|---|---|---|
| `import` dropped queued messages with a warning, and from a URL without one | Copy them to keys: no client would ever consume them, which is the same loss | Refuse unless `--discard-queue` is given |
| Idle connections without a token filled the connection limit | A timeout for authentication only sets the rate at which they must reconnect. A limit per address fails behind a TCP load balancer | At the limit, evict the oldest connection that no token protects. A sixteenth is never protected, and a token has a share, so a tenant cannot do the same |
| `/metrics` showed the version, the topology and the rate of each dedicated shard to anyone | Require `read` on `*`, like the status page: Prometheus could then read all data. A second port: one more listener and certificate, and still open to tenants in the same network | The access level `monitor`, also for the status page. `kuroshio dev`, which listens on loopback, stays open |
| An HTTP proxy voids the rule that keeps Deno's writes at most once | The node cannot restore the rule through a proxy | Refuse a write without a request id if it has a proxy's header. A proxy that adds none was still undetected: see [kv-resend-guard.md](kv-resend-guard.md) |
| Without systemd's `UMask`, the log, the store and a backup in an existing directory were readable by all local users | A mode at each `open`: RocksDB and `object_store` create their own files | The program sets its umask |
| An SDK retried a deletion on another node. The first attempt, delayed on a paused node, could then delete a database that was created again | Never retry: the abandoned attempt is just as dangerous. A request id: the catalog would need records for it | The SDKs read the `revision` first, and every attempt names it. A plain `DELETE` stays unconditional |
| The TypeScript SDK stored NaN as `null` and a `Map` as `{}` | | It throws |

## Request records above the size quota

A rejection under a string id is recorded forever, with the values of its failed checks, so a tenant at its quota could add
6 MB per request. A UUIDv7 dated centuries ahead did the same without counting toward the size at all.

| Option | Result |
|---|---|
| Refuse string ids at the quota | A full database could give no final `quota_exceeded`, and could not delete under such an id |
| Refuse them a margin above the quota | Built first. A lowered quota puts a database beyond any margin at once, so its deletes were refused |
| Decide after evaluation whether a bundle freed space | The bundle has a sequence number by then, and a number without a record breaks the at-most-once rule |
| Count the net growth above the quota in the descriptor, and refuse before stamping | Chosen. Removals have a second margin that rejected writes cannot use up, and a current UUIDv7 always works |

A UUIDv7 more than a day ahead is charged like a string id. Refusing it would break ids that are hashes in the form of a
UUID, of which one in 64 parses as version 7. The charge is not returned when the record is trimmed, because the size would
then change without a sequence number.

## Left as it is: string ids after a deletion

A late retry under a string id runs once in a database that was deleted and created again; a UUIDv7, which the SDKs and the
KV Connect gateway generate, is refused. The scope of an id is one database, and the first effect was deleted with it.
Keeping the ids would make `"welcome/42"` unusable after every reset. Binding a request to the creation that its gateway
knew does not work either: a gateway with a stale catalog sends exactly what a delayed copy would.
That last argument was [wrong](../bugs/fixed/internal-copy-writes-successor.md): only the stale gateway has a client that retries.
