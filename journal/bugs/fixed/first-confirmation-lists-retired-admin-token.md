# kn22 remains if the first `token confirm` reaches a node that missed `finish`

Found by a model-run test. `tests/known-issues/first-confirmation-lists-retired-admin-token.py` shows it. No fix has been tried.

**Severity.** Medium (security). Only in clusters from `08ba9a9b` or earlier. Same cause as `confirmation-on-image-locks-out-admin`.

**Promise.** guarantees.md: "After `cluster confirm`, no machine image revives a retired admin token."

**Trigger.** `08ba9a9b` rotates the admin token, and a-1 misses the files of `finish`. After the upgrade, a-1 answers a `token confirm` with the *current* token.
The operator distributes the files, and `cluster confirm` succeeds. Later a-3 starts on an image from before the rotation.

**Seen.** After `cluster confirm` the retired token gets 401 on all nodes. On the image it commits (200) and creates a `*` admin token (201). With `--control`, both are 401.
A first `cluster confirm` in place of `token confirm` is safe: it checks the files first.

**Cause.** `Catalog::record_admin_tokens` (`crates/kuroshio-catalog/src/token_fences.rs`) records the answering node's active and standby tokens once. Later confirmations see `needs_admin_list == false`.

**Fix.** Let each later confirmation reduce the list to the tokens that its node also accepts, and raise the floor; or record only from `cluster confirm`.
