# A member whose row an earlier release removed still counts in the ranks below it

**Found by** reading, as the remainder of [the protection of ranked sets](../fixed/kn13-purged-member-stays-ranked.md).

**Symptom.** `3fea47d4` let a `delete` or a purge remove one `"$member"` row. The ranks below that member stay one too high. Only a list that includes it gets `conflict`.

**Cause.** A rank is a sum of the counts on one path of the tree. Nothing on that path shows that a leaf elsewhere has an entry without a row.

**Why it is open.** Only a visit of every leaf and member finds the damage. No fix was built.

| Considered | Reason against it |
|---|---|
| A visit in each query | Linear time, where the manual promises logarithmic time |
| A visit at a set's first query | Without a stored mark, every replica repeats it after each start, and a large set answers nothing meanwhile |
| One pass over each database after `cluster finalize` | It is the likely fix. No index lists the sets, so it scans all keys, and it needs a cursor and a verdict that survive failovers, moves and restores |

The manual describes how to test and repair a set.

**Test.** `rank_below_a_removed_member_row_is_exact_or_refused` in `crates/kuroshio-pipeline/src/tests/set_protection.rs` is expected to fail.
