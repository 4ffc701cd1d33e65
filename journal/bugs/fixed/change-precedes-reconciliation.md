# Changes that preceded the reconciliation of a resumed catalog gave wrong results

Found by reading [the reconciliation after a loss of commits](../../decisions/lost-history.md), and shown by the gateway's tests in `lost_changes.rs`.

| Symptom | Cause | Fix |
|---|---|---|
| An update of one setting restored old values of the others | Its record was sent again above the shard's revision | The shard's settings are adopted, and the request plans again |
| An update to the catalog's old value answered 200, and the comparison then undid it | It changed no record | The description that it already fetched now corrects the record |
| A creation answered `created: true` for a lost database with rows | A shard that was silent for 2 s counted as lacking it | Nothing is written until the shard answers |
| A token that had deleted its database was bound to another creator's lost successor | That path never asked the shard | It asks, and the token gets 403 |

Any node may discard the pending update, and its request must not take that for a confirmation. The adoption therefore skips 10,000 revisions.
Asking the shard before each update was rejected: it adds a round trip, and leaves the case of a silent shard.

**Cost.** A creation after a deletion that fails because its shard is down no longer completes by itself.
