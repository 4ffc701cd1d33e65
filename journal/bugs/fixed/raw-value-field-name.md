# A document with the field `$serde_json::private::RawValue` could not be written again

Found by model-run tests of the clients.

**Symptom.** The first write committed. Writing back the document that a read returned was invalid, and KV Connect clients read it as bytes.

**Cause.** `serde_json` refuses a `RawValue` with an object whose first field has that name, and the canonical order moves `$` before letters.

**Fix.** The V8 encoder validates with `IgnoredAny`, which accepts the name. Requests and `kuroshio commit` need the text of each value, so they let `serde_json`
split a copy with `#` in place of `$`, and take the same offsets from the original (`masked_json.rs`). An escape in the name would not help, because the check decodes it.

**Cost.** A search for `$` in each array that is split on its own, and a copy of those that have one.

**Tests.** `document_can_have_the_field_name_that_serde_json_reserves`, `commit_prints_a_document_with_the_field_name_that_serde_json_reserves`,
`field_name_that_serde_json_reserves_is_converted`.
