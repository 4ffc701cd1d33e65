# An import from a URL never finished while keys of the source expired

- **Found by** model-run tests of the operator's tools.
- **Cause.** Each expiry was a difference, and the import needed a comparison without any.
- **Fix.** With `--accept-removed-keys`, which the error names, it finishes if the last two comparisons find only removals. KV Connect cannot tell those from a writer's deletions, so the command warns
  and prints `unverified_key_count`. The last removals are not applied: one could be half of a transaction that moved a value behind the scan.
- **Test.** `import_accepts_removed_keys_only_with_its_flag_and_refuses_a_writer`.
