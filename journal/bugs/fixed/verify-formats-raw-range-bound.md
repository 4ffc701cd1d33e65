# `kuroshio verify` reported a violation for a range that it could not express in JSON

- **Found by** `sdk/typescript/test/verify.test.ts`, which failed now and then with `key.map is not a function`.
- **Cause.** Since [the fix for purged queues](purge-leaves-claimed-entries.md), the workload erases a range from a key to the end of its prefix. That end is no tuple, and the tool sent it as `{"raw": ...}`, which no request accepts.
  Its start is no tuple either if it is derived from a number.
- **Fix.** The first kind of range is sent as `prefix` and `start`. The second has no JSON form, like the other operations that only gRPC can express.
- **Tests.** `each_form_of_a_range_is_parsed_as_that_range` and `erasure_from_a_bound_that_is_no_tuple_has_no_json_form`.
