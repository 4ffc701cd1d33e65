# Two damaged disks in turn revived a former membership

- **Found by** model-run tests of known limits.
- **Symptom.** One founder missed its removal, and a second left and got a new disk. When the third returned to an old disk, they
  elected a leader: 10 commits vanished, and their numbers were issued again.
- **Cause.** The erased node had no tombstone, and its answer counted as that of a lost voter of the founding membership.
- **Fix.** Answers carry the catalog's record and the node's watermark, and no recovery completes under a membership that they
  supersede.
- **A gap, found by the simulator.** A later target that listed both former voters again hid their removal. A replica that finds a voter lost
  and its target outdated now asks every node of the record
  (`erased_former_voter_does_not_confirm_an_outdated_membership_whose_nodes_are_listed_again`).
- **Tests.** `erased_former_voter_does_not_confirm_an_outdated_membership`,
  `erased_former_voter_reports_the_members_in_its_copy_of_the_catalog`, and the fault `OutdatedMembership`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
