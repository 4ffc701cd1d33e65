# Deno's `sum` took a further round trip between regions

Found by model-run tests of the clients.

**Symptom.** With `survive = "region"` and 150 ms between regions, a `sum` took 306 ms, and a `set` 154.

**Cause.** The type check before the response headers was a strong read, whose quorum spans regions there.

**Fix.** For such databases the read is eventual. A strong read still confirms each error.

**Cost.** A stale replica can miss a type error. The shard then rejects the write, and Deno gets no cause.

**Test.** `type_check_of_a_region_survivable_database_reads_strongly_only_after_an_error`.
