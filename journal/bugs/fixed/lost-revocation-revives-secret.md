# A secret became valid again after the catalog had lost its revocation

**Found by** a review of the manual's caveats.

**Symptom.** Read, and shown only in the test below. After the catalog resumed from old disks, it listed the token again. The shards refused the secret only until 256 later fences had replaced its own.

**Cause.** Nodes wrote back only the fences that the catalog had never recorded.

**Fix.** A node that finds a fenced secret in the catalog replaces it by a random one that nobody knows. A fence does not show whether the token was revoked or rotated,
so the token stays, and the operator can repeat either.

**Limit.** A fence that no shard lists any more is lost. A backup that is restored in a new cluster cannot know the revocations after its end.

**Test.** `fence_invalidates_a_secret_whose_revocation_the_catalog_has_lost` in `crates/kuroshio-gateway/tests/server/stored_tokens.rs`.
