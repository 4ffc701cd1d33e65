# A shard loses its leader if a second disk fills during the handover from a full one

This is what remains of an [earlier bug](../fixed/full-quorum-loses-leader.md).

- **Cause.** A full leader hands over once a quorum has reported space. A report is up to 2 s old, and a disk can also fill after it. Neither full voter can then store a vote, until space returns.
- **Fix.** Fresher reports would only shorten that time. The votes and the first entry of a term need space that no other program can take, such as a part of a preallocated log segment. No fix has been tried.
- **Test.** `shard_keeps_a_leader_if_a_second_disk_fills_during_the_handover` is expected to fail.
