# A fast clock on the backup machine made `restore --time` omit commits

- **Found by** model-run tests of the operator's tools. With a clock one hour ahead, a restore to a time after the backup succeeded
  without five acknowledged commits.
- **Cause.** The time up to which a backup was complete came from the clock of the backup machine.
- **Fix and test.** [Those of the restore by time](restore-time-omits-commits.md): the bound comes from the leader.
