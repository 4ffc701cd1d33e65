# A database with many string ids never gets a read replica, however small its rows are

Found by a model-run test.

- **Symptom.** A database with one row and 240,000 commits under string ids "exceeds the free memory for read replicas".
- **Cause.** The copy compared `size_bytes` with the free memory. That size includes the permanent request records, which a copy never loads.
- **Fix.** If `size_bytes` does not fit, the node reads the rows without keeping them, until they end or exceed the free memory. No descriptor has the size of the rows alone. Simply trying the load
  would empty the node's caches, and could end its other copies.
- **Cost.** A busy database that is really too large is now read up to the free memory, one page at a time, every 5 minutes by each node that its leader selects.
- **Regression test.** `records_of_string_ids_do_not_count_toward_the_size_of_a_copy`.
