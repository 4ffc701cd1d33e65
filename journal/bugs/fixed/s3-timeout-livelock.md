# Below about 9 Mbit/s to S3, `restore` and `backup` transferred the same objects repeatedly

- **Found by** model-run tests of durability.
- **Cause.** The library's timeout of 30 s covered a whole request. Eight transfers shared the link, and timed out together.
- **Fix.** A download, also that of `import`, times out only without data. `upload_limiter.rs` derives the timeout and the concurrency
  of uploads from the previous upload.
- **Rejected.** The HTTP client's read timeout includes the whole upload, and socket buffers hide its progress. A fixed timeout for the
  slowest link would wait for minutes on a stalled server.
- **Cost.** The first eight full objects of a backup are uploaded one at a time.
- **Tests.** `download_that_progresses_for_over_30_s_is_not_repeated`, `uploads_use_most_of_a_slow_link`.
