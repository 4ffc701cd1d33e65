# `backup NAME --follow` stayed in the cut-off home region of a region-survivable database

Found by a model-run test of backup and restore. The database kept committing, and the backup stopped.

**Cause.** Only a request without an answer for 3 s started a search. The cut-off gateway answered each listing sooner, without a head.

**Fix.** A listing without a head starts the search.

**Test.** `both_commands_leave_the_region_that_they_use_when_it_is_cut_off`.
