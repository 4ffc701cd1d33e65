# Strong reads of expiring keys kept a closed database committing

- **Found by:** a model-run test, without a fault. Keys expired 20 times per second beside one strong reader.
- **Symptom:** A deletion's wait for a healthy follower always timed out, and `restore` refused the end of the database in 8 of 8 runs. The missing commits only removed expired keys.
- **Cause:** A closure refused bundles and deferred maintenance, but a strong read of an overdue key still got its system bundle, which takes a sequence number.
- **Fix:** The sequencer answers such a read with `unavailable` while the database is closed. Other reads continue.
- **Rejected:** Repeating the read without the bundle, which would return the expired key.
- **Costs:** Those reads are refused during the wait, and for 5 s after an abandoned deletion.
- **Test:** `strong_read_of_an_expired_key_keeps_the_head_of_a_closed_database`.
