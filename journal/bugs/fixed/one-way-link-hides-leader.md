# A link that failed in one direction hid the leader

- **Found by** a model-run test on real processes, repeatedly and with a passing control.
- **Symptom.** If a gateway's link to a leader in its region failed in one direction only, its commits got `timeout`.
- **Cause.** The member relay began only after 1 s without any message from the leader's node, whose own requests still arrived.
- **Fix.** The [path table](../../decisions/path-table.md) counts only answers.
- **Tests.** `two_leaders_reach_each_other_while_their_link_fails_in_one_direction`, `requests_of_the_leaders_node_do_not_hide_a_one_way_failure_of_its_link`,
  and the planted bug `request-counts-as-answer`.
