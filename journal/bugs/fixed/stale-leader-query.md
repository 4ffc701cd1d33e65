# An idle router accepted a leader of an earlier term

Found by a model-run review. The silence of a leader was measured from a query of any age, so a delayed view could replace a healthy leader, which cost a redirect.
Only continuing queries count now. Test: `leader_of_an_earlier_term_is_adopted_only_after_a_silence`.
