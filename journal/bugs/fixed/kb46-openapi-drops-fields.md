# Types that were generated from docs/openapi.yaml lacked fields

- **Found by** model-run tests of the known issues.
- **Cause.** Five schemas had `properties` beside `$ref`, which is valid, but which generators ignore.
- **Fix.** They use `allOf`.
- **Test.** `openapi_file_has_no_properties_beside_a_reference`.
