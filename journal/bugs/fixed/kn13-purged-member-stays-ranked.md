# Purging a member's row left it ranked for good, and its next score listed it twice

- **Found by** model-run tests of the documented caveats (KN-13). The manual's erasure, a `purge_range` and an `erase` of one member's row, committed. Lists still
  had the member and its score, `remove_score` removed nothing, and a `set_score` gave it a second rank.
- **Cause.** The rows of a set are ordinary rows, which every mutation could change. A score finds its leaf entry only through the member's row, and a list read only leaves.
- **Fix.** `evaluator/set_protection.rs`. A key or bound among a set's rows names the prefix, and the set exists if its root does. A write by another mutation is
  `type_mismatch`. So is a bundle that removes some rows and leaves others; it may remove all with several mutations. The first score of a set requires that no row
  is there. Loads and expiries are exempt, and so are claimed entries, which are acknowledged one by one. A bundle that writes a root where none is may write the
  other rows too, so an application can still copy a small set.
- **Earlier damage.** A list compares each member with its row, and fails with `conflict` on a difference. So does an empty list if member rows have no root.
  Damage away from the rows that a query reads stays undetected, because finding it takes linear time: a leaf entry without a row still counts in the ranks below it.
- **Rejected.** Treating the removal of a member's row as `remove_score`: a purge reads no rows, and a range deletion would have the footprint of 10,000 scores.
  Reserving the key parts everywhere: it would reject the keys of applications that have no set.
- **Cost.** A list reads one row per member, besides one per leaf of about 12. The first score of a set lists two ranges, which takes a further round of fetches if
  they are not in memory. Neither was measured. A leader of an earlier release does not apply the rule.
- **Tests.** `tests/set_protection.rs` of `kuroshio-pipeline`. One in 40 requests of the checker's generator now aims another mutation at the set's rows, and
  `model/set_protection.rs` decides it by comparing the rows. With this fix and that of `claim-rejected-by-its-own-entries` disabled, 38 of the simulator's seeds 0 to 59 failed.
