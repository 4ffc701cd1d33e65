# Two removed nodes that reach no other peer vouch for each other

**Open.** Found in [the design of the catalog's tree](../../decisions/catalog-tree.md). `empty_disk_takes_no_copy_from_two_removed_nodes` shows it.

- **Effect.** A node with an empty disk takes their outdated copy of the catalog, and accepts them until it reaches a current one.
- **Attempt.** A node without a copy took one only from the catalog itself. The test then passed, but `node_of_any_rank_copies_a_peer_while_the_catalog_is_down` failed, and on real processes
  `empty_disk_gets_the_catalog_from_a_peer_and_then_refuses_a_removed_node`: the erased node served no database for 120 s.
- **Why no rule can work.** Stop two nodes, erase the machine of a third, and start the three without a path to any other. In one run the two were removed while they were stopped, and in the other they were not.
  The removal wrote to none of their disks, so the three have the same state and exchange the same messages. In the first run the erased node must refuse the two. In the second it must take their copy:
  known databases work without the catalog, also after a restart, and a node without a copy serves no peer. More witnesses only raise the number of removed nodes that it takes, and a region of three has no more.
- **What excludes it.** Any answer that names the removal; the watermarks, if only the data disk is new; and a rotation of the authority.
