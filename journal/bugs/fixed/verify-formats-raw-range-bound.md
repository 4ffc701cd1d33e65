# `kuroshio verify` reported a violation for a range that it could not express in JSON

- **Found by** `sdk/typescript/test/verify.test.ts`, which failed now and then with `key.map is not a function`.
- **Cause.** Since [the fix for purged queues](purge-leaves-claimed-entries.md), the workload erases a range from a key to the end of its prefix. That end is no tuple, and the tool sent it as `{"raw": ...}`, which no request accepts.
- **Fix.** Such a range is sent as `prefix` and `start`. The generator also derived a start that is no tuple from a key that ends with a number, and no longer does.
- **Test.** `each_form_of_a_range_is_parsed_as_that_range`.
