# Two removed nodes that reached no other peer supplied a trusted copy of the catalog

Found in [the design of the catalog's tree](../../decisions/catalog-tree.md).

- **Effect.** A node with an empty disk took their outdated copy of the catalog.
- **Attempt.** A node without a copy took one only from the catalog itself. An erased node then served no database for 120 s while the catalog was down.
- **Why it must take the copy.** Stop two nodes, erase the machine of a third, and start the three without a path to any other. Whether or not the two were removed meanwhile, the three have the same state and
  exchange the same messages. If they were not removed, the third needs their copy.
- **Fix.** The copy authorizes nothing by itself. Every answer needs a leader or a [lease](../../decisions/token-fences.md), and removed nodes are in no quorum. The first lease brings their removal.
- **Test.** `copy_from_two_removed_nodes_authorizes_nothing`. It replaces a test that required the node to take no copy.
