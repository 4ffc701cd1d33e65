# Bulk creations took a node beyond `memory_mib`

Found by model-run tests of the clients and the gateway.

- **Symptom.** Nine concurrent creations of 100,000 databases took a node of 512 MiB to 1,185. Five consecutive ones of a prefix token took it to 556,
  most of it permanently. The peaks are now 428 and 363.
- **Cause.** A creation reserved only its body, and applied all definitions at once. Nothing limited the catalog, which every node holds.
- **Fix.** A creation reserves its definitions, and applies 10,000 at a time. Tokens other than the admin token share a number of names that follows `memory_mib`.
- **Cost.** Six more round trips for each further 10,000 databases. Deleted databases count, because their tombstones stay. Each gateway judges
  by its own copy, so [concurrent creations](simultaneous-creations-exceed-name-share.md) can exceed the number.
- **Tests.** `bulk_creation_is_reserved_and_applied_in_groups` and `token_adds_names_only_within_its_share`.
