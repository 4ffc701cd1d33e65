# One upgraded node rewrote admin tokens, and a downgrade did not undo that

Found by a model-run test of the rolling upgrade, before any release.

**Effect.** Nodes of `3fea47d4` refused the string ids of an `admin` token of a recreated name with `incarnation_required`.

**Cause.** The migration at each start stored [the rebinding](kn10-upgraded-admin-token-repeats-string-id.md), which was meant for the finalization.

**Fix.** Only the finalization stores it. An upgraded node still applies it in memory, because a delayed commit could otherwise apply twice. So these clients need their upgrade step first.

**Test.** `start_before_the_finalization_leaves_the_record_of_an_admin_token_unchanged`.
