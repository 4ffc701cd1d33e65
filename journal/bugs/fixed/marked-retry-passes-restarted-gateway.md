# An SDK's retry executed in a later database through a node that was down during the deletion

- **Found by** reading [the fence for retries](late-string-id-reaches-successor.md), and reproduced on real processes.
- **Cause.** Only a node with a read lease could tell when a deletion had happened.
- **Fix.** The write that confirms a deletion also stores its time in the catalog. A node compares that with the start of each call that began before the
  process learned of the deletion. Until its copy has the time, it answers those calls with `unavailable`, so they fail over.
- **Tests.** `node_that_was_down_during_a_deletion_refuses_exactly_the_earlier_calls`. `node_without_the_time_of_a_deletion_refuses_only_earlier_calls_and_retryably`
  replaces a test that expected such a retry to execute.
- **Cost.** One more catalog record per deleted name.
- **Limit.** This path compares the wall clocks of two nodes. A gateway whose clock leads by more than 0.5 s passes a call that began within the excess before the deletion.
- **Replaced** by [incarnations](../../decisions/incarnations.md), which have no such limit. In `successor.test.ts`, a retry that is delayed in transit committed twice before.
