# The JSON text of a range was reserved only after it was written

Found by model-run tests of the clients and the gateway.

- **Symptom.** Reads of keys with 2,000 parts took an empty node of 512 MiB with 8 loops to 450. It now reaches 240.
- **Cause.** Several pages of 4 MiB became 60 MB each at the same time, and were then refused.
- **Fix.** An estimate of the escapes is reserved first.
- **Test.** `escapes_of_a_range_are_reserved_before_it_is_formatted`.
