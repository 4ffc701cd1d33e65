# Slow event streams

## Problem

A stream held a page of 4 MiB in the budget of requests until its client had read it, and then took the next. So slow streams
kept their token's share full. The table shows 100 streams from `after=0` that read 50 KB/s, on a feed of 600 values of 50 KB,
in one run each.

| | Before | After |
|---|---|---|
| Streams that opened | 31 | 100 |
| Reads of 200 KB with the same token that succeeded, of 10 | 0 | 10 |
| A further stream that reads at full speed | Refused | 39 MB in 0.16 s |

## Options

The first three were rejected by reasoning and not built.

| Option | Result |
|---|---|
| End slow streams | They reconnect at the same position, and a client on a slow link could never catch up |
| A separate budget alone | Reads work, but a few slow streams starve all other streams and watches |
| Pages sized by the client's measured rate | The kernel's send buffer takes megabytes at once, so a slow client looks fast until its page is large |
| **A separate budget, and pages of a sixteenth of what the token may still reserve** | It needs no measurement, and a lone stream on a large node keeps full pages |

A feed request limits events, not bytes, so the gateway derives the limit from the previous page and discards what does not
fit. A page has at least one event, so enough unread streams still fill a token's share. Its other streams then wait.

A long poll stays in the budget of requests: like a read, it has one reply, and its caller chooses the size.
