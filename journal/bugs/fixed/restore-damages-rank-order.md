# A restore damaged a ranked set that had a score from sequence number 10^18

- **Found by** model-run tests of reads. In the copy, the member's query got `conflict` and its next score `type_mismatch`.
- **Cause.** `Position::to_value` wrote `order` as digits, which is not canonical JSON beyond 20 trailing zeros. The restore canonicalized it to `1e+21`, which was not parsed as an integer.
- **Fix.** Both forms are read, which also repairs existing copies. From cluster version 8 the canonical form is written, so a copy equals its source. The other
  JSON that the server writes, that of patches, was canonical already.
- **Cost.** None.
- **Test.** `member_row_is_canonical_from_version_8_and_is_read_in_both_forms` in `kuroshio-proto`.
