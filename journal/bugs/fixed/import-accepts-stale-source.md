# An import accepted stale replies of KV Connect

Found by model-run tests of open leads. With a mock source whose replies had `read_is_strongly_consistent` false, the import
verified and opened stale data.

**Cause.** The flag was not read.

**Fix.** Such a reply fails the attempt, which fetches the metadata again. The first read is retried too, once the source has
answered.

**Tests.** `import_uses_no_reply_that_is_not_strongly_consistent`.
