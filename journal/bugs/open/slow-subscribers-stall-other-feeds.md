# Subscribers that stop reading stall another tenant's feed and end its read replica

Found by a model-run test. `tests/known-issues/slow-subscribers-stall-other-feeds.mjs` shows it. No fix has been tried.

**Severity:** medium. A stall across tenants in plain use; no data is wrong.

**Promise:** C52, "nothing waits for a slow subscriber". C48, a busy database has read replicas. S11, one token leaves room for the others. `configuration.md` says that "streams wait" when this share is full, which contradicts C52, and says nothing of read replicas.

**Trigger:** On one node with `memory_mib = 512`, 300 event streams of a database with events of 100 kB stop reading. Another database, with its own token and one subscriber that reads at full speed, commits an event of 150 kB.

**What I saw:**

| Variant | The other database's event | Its read replica on that node |
|---|---|---|
| The 300 streams have 3 tokens | Not delivered within 15 s, and no error | No longer listed |
| `--same-token`: all 301 streams share a token, as the servers of one game do; an event of 100 kB | Not delivered within 15 s, and no error | Listed |
| `--one-token`: the 300 share one | Delivered after 5 ms | No longer listed |
| `--small-events` (2 kB) | Delivered after 6 ms | Listed |
| `--control` | Delivered after 6 ms | Listed |

Reads were still answered, within 80 ms. I did not measure beyond 15 s. A client that accepts nothing is closed after 60 s, but by reading, one that reads slowly keeps its memory.

**Repeats:** 4 of 4 runs, and 2 of 2 each with `--same-token` and `--one-token`; control 0 of 3 (one with `--same-token`).

**Cause** (read): Each stalled stream holds a page in `stream_pages` (24 MiB), although all share the same event. Pages up to 128 KiB have the priority `Small`, which may fill the whole budget, and one token two thirds of it.
The node's own feed polls use the same budget (`limits.rs`, `FeedMemory::pages`). For any page above 128 KiB, `FeedHub::poll_shard` in `kuroshio-feed` needs `resize_to_bulk(RESERVED_FEED_PAGE_BYTES)`: 5 MiB below the bulk limit of 18 MiB.
One token's 16 MiB already exclude that, so the window fails, and a read replica has no other source. With several tokens, or with the same token, the reading stream's own page (`Subscription::reserve_page`, `StreamPager::fetch_page`) gets no memory either, and `page_stream.rs` retries silently.

**Fix:** Give the windows' polls and the relays a budget that clients cannot hold. Charge a shared event once. When the streams' budget is full, close the streams that have been blocked longest, which then resume by `Last-Event-ID`.
