# `import` gave up on a URL after 6 s

- **Found by** model-run tests of the operator's tools, by reading. Six replies of 503 ended the command, whatever `--timeout-s` was.
- **Cause.** A fixed number of retries.
- **Fix.** Transport errors, 408, 429 and 5xx are retried for `--timeout-s`. Other errors keep five retries, and a source that has never answered fails at once.
- **Test.** `import_retries_an_unavailable_source_until_its_timeout`.
