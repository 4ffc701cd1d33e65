# The catalog resumes from an image of a whole machine from when that was its only voter

**Open.** It remains after [the watermarks](../../decisions/watermarks.md#what-has-no-fix). `former_sole_voter_of_the_catalog_does_not_lead_on_an_image_of_its_machine` shows it.

- **Effect.** While the later voters are unreachable, the node leads alone and without the later commits.
- **Why it stays.** The image has the watermarks and the catalog of that time, and names no other node. Its start equals the restart of a cluster of one node, which must resume.
- **Other evidence.** The image's configuration and certificates are as old as its data. The clock shows only a long downtime, which a cluster of one node may have too.
  The operator's cluster directory knows the later nodes, but a start does not read it.
