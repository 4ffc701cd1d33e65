# An isolated node on an image from before `cluster finalize` gives a retired admin token its status and metrics

- **Found by** reading. It is the remainder of [a fixed bug](isolated-image-serves-status-to-retired-token.md).
- **Cause.** The command line of `3fea47d4` must keep working until the finalization, and sends no proof of the node's key. Its request equals that of a retired token's holder.
- **Rejected.** Requiring the proof at version 7. That command line would take such a node for one that is down, and could override an earlier release's node beside it.
- **Test.** `isolated_image_of_version_7_refuses_its_status_to_a_retired_admin_token`, an expected failure.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
