# After a briefly full disk, one table was not compacted any more

- **Found by** a model-run test.
- **Symptom.** After a foreign file had taken all space for 3 s, each flush added a table file for good: 220 instead of 35.
- **Cause.** RocksDB applies an option and then writes its `OPTIONS` file. That write failed, so the store believed the compactions enabled while they were disabled, and skipped the later tables.
- **Fix.** After an error the state of a table is unknown, and is set again at each measurement until that succeeds. The other tables are set regardless.
- **Test.** `automatic_compactions_resume_after_a_failed_write_of_the_options`.
