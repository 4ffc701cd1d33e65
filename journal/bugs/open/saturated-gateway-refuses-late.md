# A saturated gateway can take over a second to refuse a commit

Found by the simulator, when a change of the [node's clock](../../decisions/node-clock.md#outvoting-a-wrong-clock) altered the run of
`overloaded_database_fails_no_request_of_its_neighbor_on_saturated_gateways`.

- **Symptom.** Clients that ignore credits offer 30,000 commits/s through two saturated gateways. The slowest refusal took 1.27, 1.05 and 1.10 s with the seeds 1, 6 and 8, and
  0.72 to 0.96 s with the other nine of the first twelve. The test permits 1 s, and runs only seed 0, so an unrelated change can make it fail.
- **Cause.** Not traced. The probable one is that refusals have the lowest priority at a gateway.
- **Test.** `saturated_gateways_refuse_within_a_second_with_every_seed` is expected to fail.
