# A full node never gives up replicas whose home is another region, so their databases refuse writes for ever

Found by model-run tests of the operator's tools. A region-survivable database answered `disk_full` beside nodes with space.

- **Cause.** A controller moved only its own region's shards off its own region's nodes.
- **Fix.** The full node's controller also describes the foreign shards on it, and records the move behind the fence of their home region.
  The home controller then completes it like any other change.
- **Rejected.** The leader's view of its followers' disks: it shows a full disk only once commits are refused.
- **Cost.** That controller reads the other regions' reports while the node is full and holds such a replica.
- **Test.** `full_node_gives_up_the_replicas_of_other_regions` in the simulator's scenarios.
