# A document with the field `$serde_json::private::RawValue` could not be written again

Found by model-run tests of the clients.

**Symptom.** The first write committed. Writing back the document that a read returned was invalid, and KV Connect clients read it as bytes.

**Cause.** `serde_json` refuses to skip an object whose first field has that name, and the canonical order moves `$` before letters.

**Fix.** Requests, `kuroshio commit` and the V8 encoder let `serde_json` scan a copy with `#` in place of `$`, and take the text at the same offsets
from the original (`masked_json.rs`). `IgnoredAny` instead of `RawValue`, or an escape in the name, would not help: the library's check covers both.

**Cost.** A search for `$` in each document, and a copy of those that have one.

**Tests.** `document_can_have_the_field_name_that_serde_json_reserves`, `commit_prints_a_document_with_the_field_name_that_serde_json_reserves`,
`field_name_that_serde_json_reserves_is_converted`.
