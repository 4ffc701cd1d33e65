# An import from a URL succeeded beside a writer that only deletes

- **Found by** model-run tests of the operator's tools. No release had it.
- **Symptom.** The command warned and exited with 0, and the open copy held halves of transactions.
- **Cause.** The [fix for expiring keys](url-import-never-verifies-expiring-keys.md) accepted removals by default.
- **Fix.** That requires `--accept-removed-keys`. KV Connect returns only live entries, so an expiry and a deletion give equal replies.
- **Test.** `import_accepts_removed_keys_only_with_its_flag_and_refuses_a_writer`.
