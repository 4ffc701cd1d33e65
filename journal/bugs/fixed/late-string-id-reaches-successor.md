# A retry under a string id that reaches the cluster only after its database was deleted and created again executes in the new one

Found by model-run tests, for plain HTTP and for an application's own repetition of a call. **Fixed** by [requiring the incarnation](../../decisions/incarnations.md).
The tests are `change_reaches_a_successor_only_if_it_names_that_incarnation` and `sdk_keeps_the_binding_of_an_unresolved_id`. The rest of this entry describes the earlier, partial fix.

- **Cause:** such a retry is identical to a new request for the new database, which may use any string id. A UUIDv7 or a token of one name prevents it.
- A `PUT` or move without `revision` has the same limit. [Copies that the cluster itself delayed](kb9-string-id-after-recreation.md) are fenced.

## Why plain HTTP has no fix without a parameter

Take two runs. In each, a client commits under `reward/1`, and the name is deleted and created again. Then the same bytes arrive with the same token.
In the first run the reply was lost beyond the node's socket, and they are a retry. In the second they are a new request. Every node has the same inputs in both.
The [API](../../../docs/reference/api.md#databases) promises that in a database that is created again "a string id is new", so the second must execute, and therefore the first does.
A delay or a time limit changes nothing, because either request can arrive at any time. Only the client can add the difference, as `Kuroshio-Elapsed-Ms` does.

A prototype kept the records of string ids across the deletion, and answered `request_id_expired`. It passed the script, and failed
`move_keeps_records_and_deadlines_and_recreation_keeps_only_numbers`, which checks that promise. The deleted tenant's ids would also stay on the disk for ever.

## The retries of the SDKs

Both SDKs, and so the command line, had the bug within one call: the reply was lost, and the retry committed in the successor.
A retry now names the time since its first attempt. The gateway refuses it if it has learned of a deletion within that time.

| Option | Result |
|---|---|
| Fetch the incarnation before the first attempt | Rejected. No reply to a commit names it, so it costs a round trip |
| Send the start as a wall-clock time | Rejected. It depends on the client's clock |
| Count every deletion of which the gateway learns | Rejected. A node that returns learns of old deletions, and would refuse calls that began long after them |
| Count those that it learns under a read lease | Chosen. Such a deletion has not returned yet |

A gateway that was down or cut off [uses the deletion's time](marked-retry-passes-restarted-gateway.md). Any gateway may execute the retry after a transit of more than 0.5 s.
**Cost.** A call under a string id that begins before the deletion has returned can end as `unknown`, although none of its attempts executed.

Reading this code showed that a batch skipped the earlier fence too, if the gateway still had the tombstone: it resolved the name with read access.

**Tests.** `late_retries.rs` of the gateway, and `successor.test.ts`.
