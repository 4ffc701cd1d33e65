# An idle `Exchange` stream kept the memory of its last burst

Found by model-run tests of the clients and the gateway.

- **Symptom.** Rust clients that each made one burst of calls and then stayed connected took a node beyond `memory_mib`.
- **Cause.** Finished tasks were freed only with the stream's next batch, and the tables of requests and results never shrank.
- **Fix.** A task frees itself, and a table is released once it is less than a quarter full. Shrinking only an empty table would not suffice,
  because one long poll keeps it occupied.
- **Tests.** `idle_streams_retain_no_memory_of_answered_calls` and `last_value_keeps_its_tag_but_not_the_slab`.
