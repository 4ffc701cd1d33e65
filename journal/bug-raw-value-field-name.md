# A document with the field `$serde_json::private::RawValue` is stored, but cannot be written again, and KV clients read it as bytes

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/raw-value-field-name.mjs` shows it.
- **Class:** wrong answer, low severity. It needs this one field name, which a player can choose if an application uses names as field names.
- **Trigger:** set `{"members": {"alice": "leader", "$serde_json::private::RawValue": "1"}}`, read it, and write the same value again. Also read it with `@deno/kv`.
- **Expected:** two commits, and an object.
- **Actual:** the first commits. The second is `not_committed` ("unsupported nesting of RawValue"), so every read-modify-write that keeps the order fails.
  `kv.get` returns a `Uint8Array`.
- **Cause:** `serde_json` refuses a `RawValue` in which an object's first field has that name, and the canonical order moves `$` before letters.
  `crates/kuroshio-json/src/split.rs` and `kv_connect/v8.rs` use `RawValue`. `encode_value` (`kv_connect/mod.rs`) silently falls back to bytes.
- **Repeats:** 2 of 2 runs. `--control` (the name `$bob`) passes.
- **Elsewhere (by reading):** `print_outcome` of `kuroshio commit`, if a failed check or a pop returns the document.
- **Suggested fix:** find the extent of a value without `RawValue` (`IgnoredAny` and `byte_offset`), and encode V8 from the canonical tokens.
