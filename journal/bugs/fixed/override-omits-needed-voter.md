# `--accept-data-loss` failed if a voter's old catalog lacked the survivor's name

- **Found by** model-run tests of the [choice of one survivor](override-elects-two-leaders.md), which caused it.
- **Cause.** That voter reports the survivor by its id, and the command compared names.
- **Fix.** A node's status has its id, and the command compares both.
- **Test.** `voter_that_knows_only_the_id_of_the_survivor_may_accept_the_loss`.
