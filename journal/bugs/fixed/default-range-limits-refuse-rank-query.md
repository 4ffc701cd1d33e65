# A read with 10 ranges without a limit refuses any rank listing

Found by a model-run test.

- **Symptom.** Such a read with the top 3 of a ranked set got 400, "the number of members that ranks may list is 3, expected 0..=0".
- **Cause.** The JSON form divided all 10,000 entries among the ranges. An explicit limit beside default ones could exceed the sum in the same way.
- **Fix.** The default leaves room for explicit limits and rank queries. A read that was valid keeps its limits. The error names both sums. gRPC has no default limit.
- **Test.** `default_range_limits_leave_room_for_explicit_limits_and_rank_queries` in `kuroshio-json` fails without the fix.
