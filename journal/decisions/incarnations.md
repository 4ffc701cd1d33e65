# Requests name their incarnation

## Problem

A deletion discards the records of string ids, so the copy of an old request is new to the next database of the name. Release `08ba9a9b`
inferred a request's age from arrival times, a stall detector, a header with the elapsed time, and the deletion's time in the catalog.
Model-run tests on its real processes showed four failures: [a repetition](../bugs/fixed/late-string-id-reaches-successor.md) and
[a retry that was delayed in transit](../bugs/fixed/marked-retry-passes-restarted-gateway.md) committed twice, a delayed creation of an SDK undid a deletion,
and [a fast clock](../bugs/fixed/fast-deletion-time-refuses-later-calls.md) refused a valid call for its whole timeout of 120 s.

## The rule

A request without an incarnation reaches only the first database of its name. So programs change only where a name was created again.

| Case | Decision |
|---|---|
| A token of one name | The first plan let every such token imply the incarnation. That was wrong: an `admin` token follows its own recreation, and its delayed requests would follow too. Its scope now becomes `ReboundName`, which implies nothing. A token that did so before the upgrade cannot be recognized, so [all that could have are rebound](../bugs/fixed/kn10-upgraded-admin-token-repeats-string-id.md) |
| A `PUT` that changes nothing | Accepted, so that the retry of a creation still succeeds |
| A `PUT` on a deleted name | Accepted without an incarnation, because every script that recreates a name sends one. Its delayed copy has the same bytes, so no exact fix exists. The refusal for 1 s after a node learns of the deletion stays for this case alone. The SDKs bind their creations |
| An incarnation above the gateway's | The gateway asks the shard, so a node that is cut off from the catalog learns of it, and a wrong number gets a final answer |
| A rotation | The same rule: only a token's first may omit `issued_at_ms` |
| KV Connect | The endpoint's path has the incarnation. Only string ids use it, so an open client keeps its reads and plain writes. The metadata exchange could fall between two re-sends of one write, so [the opened URL now names it](../bugs/fixed/kn9-deno-rebinds-to-recreated-database.md) |

## How an SDK binds

| Option | Result |
|---|---|
| Send the cached incarnation, and adopt the one in a refusal | No extra request. But if the first attempt goes unanswered, the SDK cannot tell a stale cache from a deletion during the call. On a recreated name, a new client would then lose its first call to any failover. A re-send by `fetch` or a proxy would also look like a first attempt |
| Ask once per client | The same after every recreation |
| Ask before each call | Exact, and doubles the requests |
| **Ask unless an answer is less than 1 s old, and never change a binding** | Chosen. A deletion returns 1 s after the last node could report the old incarnation, so no call that begins after it is bound wrongly. Each outcome renews the entry. The clock affects only availability |

The gateway answers under its read lease. Without one it passes a read barrier at the leader, once in 5 s per database. That is a round trip
to the home region while the catalog is unreachable. Answering from the copy alone was rejected: a resumed node would bind a new id to a deleted database.

An id keeps its binding after a `conflict` too. Releasing it there would let the documented reaction to `unknown`, the same commit or a
`cancel`, execute twice or report `cancelled` for a commit that applied.

**Cost.** A string id on a database without such a call in the last second takes one more round trip to the gateway. UUIDv7s take none.

## Checks

Model-run: `kuroshio verify` on 9 nodes for 150 s with its default faults made 12 recreations, saw 149 late copies refused, and found no violation and no
call that was bound to a wrong incarnation. 800 simulator seeds passed, and each of the two planted bugs failed 10 of 250.
