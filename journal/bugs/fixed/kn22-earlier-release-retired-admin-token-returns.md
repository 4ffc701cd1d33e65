# An image revived an admin token that `08ba9a9b` had retired

**Found by** a model-run test of the known caveats.

**Symptom.** After the upgrade and `cluster confirm`, one node started on an image from before the rotation. The retired token committed and created tokens through it.

**Cause.** A node trusts its `spec.json` unless the catalog has a tombstone, and earlier releases kept no hash for one.

**Fix.** The first explicit confirmation in a cluster of such a release records the valid admin tokens. A node whose `spec.json` lacks `retired_admin_token_hashes` accepts only those.
Later files list every token that they retire, so a new rotation needs no further record. The list's sequence number becomes the floor of the fences, which refuses a copy without it.

A revocation records no list, because it may run on the node with the image. A new variant of `Record` would have needed cluster version 8, and left the upgraded cluster open until then.
So the list uses the variant `Deletion`, which every release copies and ignores.

[A later fix](confirmation-on-image-locks-out-admin.md) made the list depend on the agreement of all nodes.

**Cost.** Requests in flight during that one confirmation can get a retryable `unavailable`. A node that still runs `3fea47d4` ignores the list.

**Test.** `confirmation_retires_the_admin_tokens_of_an_earlier_release` in `crates/kuroshio-gateway/tests/server/stored_tokens.rs`.
