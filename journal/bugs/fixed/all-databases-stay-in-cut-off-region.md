# `backup --all` and `restore --all` never left a region that was cut off

Found by a model-run test of backup and restore. No database of the other regions was backed up, and the restore timed out.

**Cause.** The probe of a connection for all databases described the empty name, which any gateway refuses at once. A listing without the catalog and heads counted as an answer.

**Fix.** The probe ranks the regions by whether they reach the catalog, and then the stalled database. A listing that lacks either starts a search, as a slow request does.
A search is a task of its own that lasts one round, so no database keeps it to itself. `restore --keep-tokens` waits for the catalog instead of failing.

**Costs.** A connection starts with one round trip to the catalog, or 3 s without it. During an outage, each connection probes all regions about every 9 s.
Listings come from one region, so the databases that only a cut-off region serves lag, although the command reaches them.

**Test.** `both_commands_leave_the_region_that_they_use_when_it_is_cut_off`.
