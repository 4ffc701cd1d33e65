# A restore missed the loss of an object that the follower had reported

Found by model-run tests of the known bugs. With 15,000 databases, a killed follower had reported objects that its manifest did not count. After the loss of one, `restore` exited with 0 without its commits.

**Cause.** The manifest is delayed by 1 ms per chain, and a reader took the first missing object after the counted ones for the end.

**Fix.** A small `receipt-N` follows each `feed-N`, before any report. A missing object whose receipt exists is an error that names it, for a restore and for an extension.

| Rejected by reasoning | Reason |
|---|---|
| Reporting only what the manifest counts | Reports would lag by up to 60 s, and a delayed write still rolls the manifest back |
| One mutable counter | A delayed write rolls it back too |
| Listing the location | It cannot show the loss of the last object |

**Costs and limits.** One more write per feed object. The loss of both the last object and its receipt is detected only if the manifest counts it.

**Tests.** `lost_object_is_named_although_the_manifest_does_not_count_it`.
