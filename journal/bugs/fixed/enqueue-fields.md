# A refused `enqueue` took 24 times the memory of its body

Found by model-run tests of the clients.

**Symptom.** Six concurrent writes of 4.2 MB took a node of 512 MiB to between 348 and 603 MiB.

**Cause.** The gateway decoded two million empty `keys_if_undelivered` before it refused the write.

**Fix.** The decoder skips the fields of an enqueue. No other nested message of KV Connect has a repeated field.

**Test.** `fields_of_an_enqueue_are_not_retained`.
