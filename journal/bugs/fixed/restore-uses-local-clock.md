# `restore` and `import` depended on the clock of their machine

- **Found by** comparing the manual's pages.
- **Symptom.** With a wrong clock, a later restore started below an earlier one, or its bundles got `request_id_expired`.
- **Cause.** The initial sequence number and the load's UUIDv7s came from the local clock.
- **Fix.** Both come from `GetClusterTime`, the time that a majority of the catalog's voters have reached.
- **Test.** `restore_ignores_the_clock_of_its_machine`.
- **Rejected.** Reading the time from the new database and creating it again: a name keeps a number that was too high, and a deletion waits for every node.
