# An extension of one busy database stored no identity

- **Found by:** a model-run test.
- **Symptom:** At 17,000 commits/s, 3 of 30 extensions of a backup of `3fea47d4` added no creation time. After a loss of the shard, `restore --keep-tokens` then dropped the database's own token.
- **Cause:** The chain had to end at the listed position, but the last page continues to the end of that millisecond.
- **Fix:** The listed identity precedes the events in the reader's queue, and the chain adopts it when it stores the event at that position. The proof is unchanged: the same sequence number, commit time and epoch.
  A reader that starts before the manifest has arrived now queues the identity too.
- **Rejected:** Accepting any chain that has passed the listed sequence number. That does not prove that it has the listed commit.
- **Test:** `identity_is_adopted_if_a_page_continues_after_the_listed_commit`.
