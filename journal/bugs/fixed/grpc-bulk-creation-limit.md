# gRPC's `CreateDatabases` refused more than 16,384 definitions

- **Found by** model-run tests of earlier leads.
- **Cause.** The limits of an `Exchange` batch applied to every message.
- **Fix.** The call takes 100,000 definitions in 8 MiB, like its HTTP route. Empty definitions keep the lower limit, so that a small
  message cannot take much memory.
- **Test.** `bulk_creation_has_its_own_limit_unless_its_definitions_are_empty`.
