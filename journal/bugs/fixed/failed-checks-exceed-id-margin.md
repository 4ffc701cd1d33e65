# One rejected bundle under a string id exceeds the margin of permanent ids almost six times

Found by model-run tests of open leads. One bundle with 100 failed checks of a 60 kB value took a database with a quota of 100 kB to 6 MB
for its whole life, and used up the margin of cancellations.

**Cause.** The sequencer admitted the record that crosses the margin, whatever its size.

**Fix.** If the keys and values of an outcome exceed one entry (66 KiB) and would cross the margin, the bundle is rejected as `quota_exceeded`, whose record is small.
A refusal is impossible by then, because the bundle has a sequence number. Refusing by the upper bound instead would exclude every
bundle with 16 checks from a full database. Without the allowance of one entry, hundreds of ordinary bundles got a final `quota_exceeded`
before the first refusal, which leaves their ids usable.

That first fix still accepted one entry beyond the margin, and more if concurrent rows took the free space that stamped records had
counted on. The sequencer now requires room for the allowance, and counts the upper bound of stamped rows too.

**Tests.** `outcome_that_exceeds_the_margin_of_string_ids_is_not_recorded` and `string_ids_stay_within_the_margin_while_concurrent_rows_fill_the_quota`.
