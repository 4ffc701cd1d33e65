# An overloaded database made a gateway refuse idle databases

Found by a model-run test.

- **Symptom.** With 20,000 idle databases, the same four got 429 while another database filled its share of the router.
- **Cause.** The router hashed databases to 4,096 counters, and took the sum of a counter for the database's bytes.
- **Fix.** `ShareTable` in `kuroshio-budget` counts each holder exactly, and has no entry for an idle one. It replaces all hashed counters.
- **Cost.** Each charge and release is a lookup in a concurrent map instead of an array. The effect on throughput was not measured.
- **Test.** `full_databases_refuse_no_other_database_of_their_token`.
