# The cluster's own copy of a commit executed in the next database of the name

Found by model-run tests of client histories.

**Symptom.** A commit under a string id was answered while its first copy waited in a paused relay. After a deletion and a creation
the relay resumed, and the copy deleted a key of the new database.

**Cause.** Only tokens of one name gave a request a `max_revision`. A name keeps its `DatabaseId`, and a deletion removes the records of string ids.

**Fix.** `Catalog::authorize_database` binds every request to one incarnation. The shard answers another with `Response::Superseded`, which names
its revision. The gateway answers `unavailable` and binds later requests to that revision, so it reaches the successor while the catalog is down.
A stream stays bound to the incarnation of its first page.

**Rejected.** Sending the refused request again from the gateway: a gateway that was paused or cut off would then execute an attempt that its client has abandoned.

**Cost.** A node that missed a deletion answers `unavailable` once. That also precedes the 403 of an old token there.

**Tests.** `shard_refuses_the_delayed_copy_of_every_request_in_the_successor`. `kuroshio verify` uses string ids on reused names, delays retries of them across
the deletion, and no longer excuses an eventual read of a deleted database.
