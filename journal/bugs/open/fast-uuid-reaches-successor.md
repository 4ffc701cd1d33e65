# With a wrong clock, a delayed commit under a UUIDv7 applies in the next database of its name

**Found by** reading, as the remainder of [the refusal of earlier UUIDv7s](../fixed/delayed-uuid-commit-writes-successor.md).

**Symptom.** A commit is delayed beyond a deletion and a recreation. If its id's time follows the creation, it applies in the successor, once.

**Cause.** The time of the id is all that an unbound commit says about its age. The delayed commit of a fast client has the same bytes as a new commit of a correct one, so no rule of a node separates them.

**Why it is open.** Only the client can fix it, by naming an incarnation, as a bound handle, `?incarnation=N` and a token of one name do. No fix was built.

| Considered | Reason against it |
|---|---|
| Requiring an incarnation for every UUIDv7 on a recreated name | Every released SDK, and every HTTP or Deno KV client that names none, would stop working on that name |
| An SDK that asks for the incarnation first, as for string ids | A commit on an idle database would take two round trips |
| An SDK that sends its cached incarnation, or 0 | Exact for the SDKs alone. A client's first call after a recreation would be a `conflict` whenever a failover delays it by 1 s |

**Test.** `delayed_uuid_of_a_fast_clock_is_refused_after_a_recreation` in `crates/kuroshio-gateway/tests/server/successors.rs` is expected to fail.
