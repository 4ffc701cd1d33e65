# A busy gateway kept an ingress that was cut off from its own region

- **Found by** model-run tests of replication, in one run with load.
- **Symptom.** The gateway's requests to that region's zone-survivable databases timed out until the ingress was marked as dead.
- **Cause.** A router left an ingress only if it was silent. This one still sent its own requests.
- **Fix.** After three unanswered transmissions or an expired long poll, and 1 s without a result of the shard, the router prefers another ingress for that shard for 60 s.
- **Test.** `busy_gateway_bypasses_an_ingress_that_is_partitioned_from_its_region`.
- **Cost.** The detection takes about 1 s, and again every 60 s while the node remains an ingress. A gateway with only long polls for the shard loses one of them.
  After an outage of more than 1 s, a leader may receive a request from two ingresses.
