# A bundle of 1,000 scores needs up to 270 MB of free space

This is what remains of an [earlier bug](../fixed/patch-bundle-refused-on-empty-disk.md). With the default reserve, it takes a disk below about 2.7 GB for bundles that grow a set.

- **Cause.** A bundle cannot be refused once it is stamped, so it reserves its bound first. Each score may rewrite two paths of the tallest tree, and the bound is four times the 64 MiB of one evaluation.
- **Fix.** Bound the rewritten nodes by the size of the database. That needs a proof that a bundle writes each node once. No fix has been tried.
- **Test.** `bundle_of_1000_scores_fits_in_the_space_above_the_reserve` is expected to fail.
