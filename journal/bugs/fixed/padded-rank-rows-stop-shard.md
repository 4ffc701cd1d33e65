# One bundle of scores exceeds the message limit, and stops its shard beyond a restart

Found by a model-run test of mutations.

- **Symptom.** A client overwrote the `"$rank"` rows of 999 sets with padded ones. One bundle of scores and a range deletion became a log entry of 151 MB. The transport dropped
  each append, and all databases of the shard timed out, also after a restart.
- **Cause.** Nothing limited the output of a bundle. `RankTree` accepted 5,798 bytes for any row and ignored surplus counts, so a score exceeded its footprint.
- **Fix.** A bundle whose output exceeds 64 MiB is `result_too_large`. A compile-time assertion relates that to the size of a message, and a debug assertion compares the output
  with the bundle's footprint. A row of counts needs one count per child, and a member's row has at most 78 bytes. An oversized row is damaged before its value is fetched.
  A stamped batch is charged for the bounds of purges and erasures in its descriptor.
- **An entry that a log already holds.** Withholding it would block all later entries, and it may be committed on a sole voter, so it is neither skipped nor removed. The limit of a
  message is now 256 MiB. By calculation `3fea47d4` could append at most 235 MB: 168 KB for each score, with its keys in a purge index, and 61 MB for moved entries. So the entry
  replicates once a majority with the leader is upgraded. After `3fea47d4` had stopped a shard with this bundle, a restart of the nodes with the new program resumed it in 3.5 s.
- **Cost.** Such an entry takes several times its size in memory once. A node of `3fea47d4` closes the connection on which it receives one, until it is upgraded.
- **Regression tests.** `bounded_output.rs`, and `delivers_the_largest_message_and_drops_a_larger_one`.
