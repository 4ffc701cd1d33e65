# Past bursts on connections with an event stream fill their token's share

Found by a model-run review of the [fix for watches](past-bursts-fill-request-share.md).

- **Symptom.** 60 connections with an event stream had each made 500 concurrent reads. 20 s later, the idle node of 512 MiB refused 84 of that token's
  100 concurrent reads. Another token's 1,000 succeeded, and the node peaked at 96 MiB with 100 such connections.
- **Cause.** The stream tables of `h2` never shrink, and stay reserved in their token's share. Only a close frees them, which would end the event stream or gRPC stream.
- **Fix.** A retirement and a shutdown now cancel the same token, which ends every long-lived stream of the connection cleanly. The exemption is deleted.
- **Cost.** A client must resume its feed after a clean end, as it must after a node's restart. Only a connection that also carried a burst is retired.
- **Test.** `only_tables_beyond_their_limit_retire_a_connection_with_all_its_streams`.
