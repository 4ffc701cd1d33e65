# A damaged footer was taken for a newer format

Found by model-run tests of the core.

**Symptom.** With two flipped bits in the footer of a table file, every start failed with `unsupported storage format`.

**Cause.** An unknown footer counted as damaged only if inverting exactly one bit restored its checksum.

**Fix.** The checksum of the manifest's [length file](torn-manifest-after-power-loss.md) is seeded with the table format. A valid one proves
that no newer program has opened the store, so an unknown footer is corruption. The footer alone cannot decide: a newer format may move its
checksum. Without a valid length file, as at the first start after an upgrade, the earlier rule applies.

**Test.** `unknown_footer_is_corruption_if_this_version_opened_the_store_last`. The tests of newer formats now remove the length file.
