# A founding that kept failing abandoned a shard every 30 s

- **Found by** model-run tests of replication: 2 abandoned shards in 110 s. Their records are permanent, and a region has 65,536 shard ids.
- **Cause.** The controller chose the same founders again, as long as they reported.
- **Fix.** While they all report, the timeout doubles with each founding that they have failed, up to 8.5 hours. The count comes from the topology, so it outlasts the controller.
- **Test.** `foundings_that_keep_failing_abandon_few_shards`.
