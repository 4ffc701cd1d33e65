# Types that are generated from docs/openapi.yaml lack fields of the API

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb46-openapi-drops-fields.py` shows it.

- **Class:** other promise (docs/api.md: the file "is the same API in machine-readable form"). The construct is valid OpenAPI 3.1.
- **Trigger:** `openapi-typescript` 7.13.0 on the file. No cluster is needed.
- **Expected:** the types have `token`, `leader`, `size_bytes`, `move_count` and `reverse`.
- **Actual:** none of them. `Definition` is an alias of `Settings` without `name`, and `TokenRecord` has no `id`.
- **Cause:** five schemas have `properties` beside `$ref`: `Definition`, `TokenRecord`, `IssuedToken`, the items of `ReadRequest.ranges`, and the description of a database.
- **Repeats:** 2 of 2. The control, which rewrites them as `allOf`, has all five fields.
- **Fix (possible):** use `allOf`, and let a test refuse `properties` beside `$ref`.
