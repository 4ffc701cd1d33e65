# Two removed nodes that reach no other peer vouch for each other

**Open.** Found in [the design of the catalog's tree](catalog-tree.md). `empty_disk_takes_no_copy_from_two_removed_nodes` shows it.

- **Effect.** A node with an empty disk takes their outdated copy of the catalog, and accepts them until it reaches a current one.
- **Why it stays.** None of the three has a record of the removals, so they exchange the same messages as three members during an outage of the catalog, when an empty disk must get a copy.
  More witnesses only raise the number of removed nodes that it takes, and a region of three has no more. A rotation of the authority excludes them.
