# An oversized body got `not_committed`, although another copy of its bundle committed

Found by model-run tests of the pipeline.

**Symptom.** One bundle got 413 `not_committed` as 9.7 MB of indented JSON, and `committed` as 1.1 MB under the same id.

**Cause.** The body limit was reported like a limit of the bundle, but it depends on the spelling of one copy.

**Fix.** It is 413 with the status `unknown`, not retryable. The limits of a batch and of a gRPC message were already unknown outcomes.

**Cost.** The TypeScript SDK also returns `unknown` for a commit of over 8 MiB.

**Test.** `oversized_body_is_refused_to_a_client_that_sends_all_of_it_first`, which had required the wrong status.
