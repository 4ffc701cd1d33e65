# A failed `force-recovery --confirm-current-disks` took effect later

- **Found by** model-run tests of membership, by reading, as were the two smaller bugs below.
- **Symptom.** One of two voters could not continue, because a learner was down too, and the command exited with 1. When the learner returned, that voter
  became the sole voter, although the operator had been told to start the absent node.
- **Cause.** Only an acceptance of data loss expired.
- **Fix.** Every override expires after 7 s unless its round completes, and a failed command waits that long before it exits.
- **Test.** `override_expires_unless_it_takes_effect`.

| Also fixed | Test |
|---|---|
| One of two voters got no override if it lacked the promotion of the newest voter, which needed its vote. It now gets one if it has that node as a learner, whose newer log keeps it from continuing alone | `one_of_two_voters_gets_an_override_only_if_the_survivor_is_its_learner`, `override_lets_one_of_two_voters_elect_the_learner_whose_promotion_it_lacks` |
| The command printed "no longer waits" for a former member that had got no override | `waiting_node_that_the_leader_does_not_list_is_a_former_member` |
