# Images from before `add-region` resumed beside the added region

Found by a model-run test.

- **Symptom:** The three nodes of the first region started on machine images from before the second. They served the old state, and `status` became healthy.
- **Cause:** The images' topology had one region. So the control shard resumed at once, and its old watermarks counted as conclusive. No term was skipped, so no leader compared its log later.
- **Fix:** Only another region's answer is conclusive, unless the cluster has one node. Without it, restarted voters [wait for unknown peers](../../decisions/remote-watermarks.md#images-that-predate-the-topology),
  copy the catalog from them, and then read the added region's watermark. If that region is unreachable, they skip terms, so `status` reports the loss once it connects.
- **Costs:** In a cluster of one region, a shard whose quorum restarts resumes 2 s after the start of its nodes, or 15 s beside an unknown node without a copy of the catalog. Each such restart stores one term gap per shard.
- **Tests:** The simulator's `images_from_before_a_region_*` and `restarted_cluster_waits_for_peers_only_briefly`.
