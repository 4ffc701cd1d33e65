# Range and feed pages on `Exchange` exceed gRPC's default receive limit

Found by a model-run test. `tests/known-issues/exchange-pages-exceed-receive-limit.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** A45 and `other-languages.md`: "Pages of ranges and of the feed fit the default receive limit of 4 MiB". Its list of larger replies does not name `Exchange`. `limits.md` states the lower bound for ranges only for unary calls, so the documents differ.

**Trigger:** plain use. A generated client reads a range, or polls the feed, on `Exchange`. The database has 200 values of 30,000 bytes.

**Expected and actual:** expected messages of at most 4,194,304 bytes, as for `Read` and `GetChanges`. They have 4,205,856 and 4,207,608 bytes. The script measures the sizes only. A client with the default limit must fail the stream at such a message, with all its calls in flight, and a repeated poll gets the same page.

**Repeats:** 4 of 4 runs; control 0 of 4.

**Cause:** only the unary handlers in `crates/kuroshio-gateway/src/grpc/mod.rs` set `Paging::UnaryGrpc` and call `encode_page_start`. `encode_page_reply` in `grpc/exchange.rs` sends the whole page.

**Fix:** apply both bounds to `Exchange`, and end a `ReplyBatch` of several replies at 4 MiB. Otherwise state that `Exchange` requires a limit of 80 MiB. Also name rank queries among the larger replies: 10,000 members of 490 bytes gave a unary reply of 5,069,914 bytes.
