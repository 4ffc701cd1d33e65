# After `--accept-data-loss` had reached only one old disk, no later override resumed the shard

- **Found by** a test that ran the command while the other nodes were still starting.
- **Symptom.** The shard stayed without a leader, and each repetition of the command said that no node waits.
- **Cause.** The voter with the waiver no longer reported missing commits. The command took it for a current disk, and sent the others nothing. They refused their votes.
- **Fix.** The status reports missing commits until the log has passed them, with or without a waiver.
- **Test.** `acceptance_of_data_loss_expires_without_a_leader`.
