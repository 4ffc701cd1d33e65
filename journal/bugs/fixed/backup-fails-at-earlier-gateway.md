# `backup` exits at a gateway of 3fea47d4

Found by a model-run test of upgrades, before a release had it.

**How it showed.** During a downgrade, `backup --all --follow` ended with `ListHeadsRequest has the unknown field 5`.

**Cause.** Each listing had `deletion_checksums`. A gateway refuses an unknown field, and that error is final.

**Fix.** `send_listing` repeats a refused listing without the field. Such a gateway exists only before the finalization, when no gateway lists deletions.

**Cost.** One more request per pass at such a gateway.

**Test.** `listing_omits_the_deletion_checksums_only_if_the_gateway_refuses_them`. A followed backup also continued through a downgrade of three nodes to 3fea47d4.
