# A `token confirm` on a node with an old image locks the current admin token out of every node

Found by a model-run test. `tests/known-issues/confirmation-on-image-locks-out-admin.py` shows it. No fix has been tried.

**Severity.** Medium. New in 8258bac1 (the fix of kn22). It lasts after the node is repaired. Only in clusters from `08ba9a9b` or earlier.

**Promise.** O14 and S8: the current admin token works, and one node on an image does not change what the others accept.

**Trigger.** `08ba9a9b` rotates the admin token, and its `cluster confirm` succeeds. The nodes are upgraded. Before the first confirmation under the new program, one node starts
on an image from before the rotation, and gets a `token confirm` with the retired token (an old `cluster.json`, or whoever the rotation was meant to exclude).

**Seen.** The command exits with 0. The current admin token then gets 401 on all three nodes, also after `distribute`. `cluster confirm` and
`rotate admin-token prepare --offline` in the latest directory fail with "the nodes have other secrets". With `--control` (the operator confirms first), all answer 200.

**Cause.** `Catalog::record_admin_tokens` (`crates/kuroshio-catalog/src/token_fences.rs`) writes the answering node's `valid_hashes` as the cluster's list, once and for ever.
It takes the caller for the operator, but the stale node itself authenticated that caller. `authenticate_credential` on every node with a legacy `spec.json` then refuses the unlisted current token.

**Fix.** Record the list only if a majority of the nodes (or all that answer) report the same admin hashes, as `cluster confirm` checks on the client side; or only from that command, which sends the hashes.
Let a later confirmation replace the list. By the code, adding `"retired_admin_token_hashes": []` to each `spec.json` by hand recovers; not tried.
