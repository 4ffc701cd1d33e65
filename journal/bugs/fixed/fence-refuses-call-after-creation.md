# A node that was paused during a deletion refused a later call with `conflict`

- **Found by** model-run tests of [the fence for retries](late-string-id-reaches-successor.md), which had caused it.
- **Cause.** Under a read lease, the node took the time at which it learned of the deletion for that of the deletion.
- **Fix.** After [a stall](paused-node-passes-string-id-fence.md), it uses [the time in the catalog](marked-retry-passes-restarted-gateway.md).
- **Test.** `node_that_learns_of_a_deletion_after_a_stall_accepts_a_later_call`.
- **Limit.** A node that was cut off for less than its lease still refuses calls that begin before the `DELETE` has returned. It cannot tell that delay from a wrong clock.

This mechanism and its tests were replaced by [incarnations](../../decisions/incarnations.md).
