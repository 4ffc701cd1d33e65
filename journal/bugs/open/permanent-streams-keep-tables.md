# Past bursts on connections with an event stream fill their token's share

**Open.** Found by a model-run review of the [fix for watches](../fixed/past-bursts-fill-request-share.md). `tests/known-issues/permanent-streams-keep-tables.mjs` shows it.

- **Symptom.** 60 connections with an event stream had each made 500 concurrent reads. 20 s later, the idle node of 512 MiB refused 84 of that token's
  100 concurrent reads. Another token's 1,000 succeeded, and the node peaked at 96 MiB with 100 such connections.
- **Cause.** The stream tables of `h2` never shrink, and stay reserved in their token's share. Only a close frees them, which would end the event stream or gRPC stream.
- **Possible fix.** Shrink the tables in `h2`, or end those streams as a shutdown does. The latter would end the feed of a client that does not reconnect, without any fault.
