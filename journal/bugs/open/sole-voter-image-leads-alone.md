# An image from when one node of an earlier release was the whole cluster leads alone

The limit of [a fixed bug](../fixed/catalog-resumes-from-sole-voter-image.md). `tests/known-issues/sole-voter-image-leads-alone.py` shows it.

- **Trigger:** `08ba9a9b` founds a cluster of one node, whose machine is imaged. The cluster grows to three nodes, and is upgraded. The founder starts on the image while the others are down.
- **Effect:** A strong read returns the image's value, without the later commits.
- **No fix is possible in the node.** Nothing on the image differs from a cluster of one node that is upgraded, and that must resume.
