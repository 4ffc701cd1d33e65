# A node on a new disk was ready without one of its replicas

- **Found by** model-run tests of the operator's tools.
- **Symptom.** `/readyz` was 200 after 1 s, while the other members of the shard were silent.
- **Cause.** The empty replica knew only the founders, found that it was not among them, and closed.
- **Fix.** It stays open while the catalog lists the node at a higher revision than its membership has. Departing nodes open
  theirs too.
- **Tests.** `erased_member_is_not_ready_while_the_other_members_are_silent`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
