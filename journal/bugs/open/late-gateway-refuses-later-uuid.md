# A gateway that missed a deletion refuses a UUIDv7 from after it

- **Found by:** a model-run test of [an earlier fix](../fixed/delayed-uuid-commit-writes-successor.md).
- **Symptom:** An id is generated after a deletion, and over 1 s before the next creation. A gateway that started after the id's time answers `incarnation_required`, and other gateways commit.
- **Cause:** A gateway knows when it learned of the deletion, and the shard knows only the time of the creation.
- **Not fixed:** The descriptor or the catalog's record needs the time of the deletion, which changes its format. A request that names the incarnation commits on every gateway.
- **Test:** `tests/known-issues/late-gateway-refuses-later-uuid.py`.
