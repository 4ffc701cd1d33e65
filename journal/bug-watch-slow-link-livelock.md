# `watchChanges` never catches up over a limited link: it downloads the same page forever, without an event or an error

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/watch-slow-link-livelock.mjs` shows it.
- **Class:** crash or hang (livelock).
- **Trigger:** default client settings. 8 iterators are 4 MB behind each, as after an outage, and the client's link carries 10 Mbit/s.
  One iterator on 1.3 Mbit/s does the same (`DATABASE_COUNT=1`, one run). It needs pages that take about 20 s or more in total; at 17 s it recovered.
- **Expected:** all 3,200 events after 25 s and 32 MB.
- **Actual:** 0 events after 90 s and 116 MB. The link stays saturated, and no iterator throws.
- **Cause:** `Call.#handleTimer` (`sdk/typescript/src/call.ts`) starts a second and a third copy of a poll after 7 and 14 s, although the first copy's
  body is arriving. The copies share the link, so none finishes before the deadline of 35 s, which aborts all three. `pollChanges` (`feed.ts`)
  hides that timeout, and asks for the same page with the same `limit` again.
- **Repeats:** 4 of 4 runs. `--control` (the same link with `attemptTimeoutMs: 30000`, so no copies): 4 of 4 pass.
- **Elsewhere (by reading):** large `read` and `listEntries` pages and large commits are copied in the same way, but end with `timeout`.
- **Suggested fix:** restart the attempt timer whenever bytes of the response arrive, and halve `limit` in `pollChanges` after a timeout.
