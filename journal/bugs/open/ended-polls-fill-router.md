# Answered feed polls leave polls behind that fill the router and refuse every tenant

Found by a model-run test. `tests/known-issues/ended-polls-fill-router.py` shows it. No fix has been tried.

**Kind:** other promise (isolation, memory).

**Promise:** C36, "other databases are not refused"; S11, one token holds at most twice the free memory of a share; C44, each kind of work stays within its share.

**Trigger:** plain use, without a fault. A tenant polls the feed of each of its 100,000 databases once, with `wait_ms` and `omit_empty`, 1,000 at a time. That takes 4 s on nodes of 512 MiB. With 60,000 databases the router also fills.

**Expected and actual:** answered polls hold nothing. After the last reply the node has about 60,000 feed windows. For 10 s, another tenant's commits through it get 429, 375 to 579 of them. Its memory grows by 190 MiB, outside every budget, to 460 to 499 MiB with empty caches.

**Repeats:** 3 of 3; control 0 of 2.

**Cause** (read; `kuroshio_feed_windows` shows it): each poll calls `FeedHub::follow_feed` (`kuroshio-feed/src/hub.rs`), which starts a task without a reservation. `follow_sources` (`task.rs`) tests `LINGER_US` only when it wakes, so the task and its poll of the shard last for `poll_wait`, 10 s. The router limits only each database's pending requests.

**Fix:** reserve a window's task and poll in the share of the token that starts it. End it, and cancel its poll, `LINGER_US` after its last reader. Keep a part of the router's memory free of long polls.
