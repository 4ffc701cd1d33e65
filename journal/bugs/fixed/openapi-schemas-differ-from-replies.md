# The generated Go client cannot decode the cluster's status or topology

Found by a model-run test.

- **Symptom.** `GetClusterStatus` and `GetTopology` always failed with an unknown field. `DescribeDatabase` failed at a very large quota, and `MinSequence` had 32 bits.
- **Cause.** Several schemas declared only some of their properties, which a validator accepts and that client refuses. Some integers had no format, or become strings above 2^53.
- **Fix.** Those schemas declare every property or permit further ones, and the integers are `LargeInteger`s.
- **Cost.** A regenerated client has another type for `min_sequence`, `max_request_bytes`, an entry's `expires_at_ms` and a node's `disk`.
- **Tests.** `openapi_file_declares_every_field_and_the_format_of_every_unbounded_integer` fails without the fix. The generated Go client now calls the administrative routes too.
