# After 10 s of a pause, a gateway failed Deno KV writes that it had admitted

- **Found by** model-run tests of routing. In a pause of 13 s, 40 of 200 writes of 50 KB failed. No release had this regression of
  [the share for silent shards](region-outage-fills-token-share.md).
- **Cause.** The first attempts timed out after 10 s, when that share shrinks. The router refused their retries with `Shortage::Caller`, which ended a write.
- **Fix.** That refusal ends only a write that the router has never admitted.
- **Cost.** In an outage, an admitted write holds its memory for all its 30 s. The router does not count it between attempts.
- **Test.** `full_share_of_silent_shards_ends_only_a_write_that_was_never_admitted`.
