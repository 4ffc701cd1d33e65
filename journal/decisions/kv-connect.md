# KV Connect at most once, and the cost of each client interface

All timings are from a shared 32-core AMD EPYC virtual machine with a load average of 35 to 95 from other jobs; the timed
processes had top priority. Compare figures within a run only. The program is `examples/time_interfaces.rs` of
`kuroshio-gateway`, and `docs/reference/api.md` has the full table.

## Stock clients re-send writes

Deno re-sends an atomic write without limit after any failure that precedes the response headers. The write has no id, and
a re-send has the same bytes as a deliberate repeat, so the server cannot deduplicate it. The server can only make sure
that the client is past the point of re-sending before it submits.

`tests/server/kv_connect.rs` runs 32 concurrent sums on distinct keys through a TCP proxy that resets the connection in place of
one chunk in 200, and kills each of three gateways in turn. The first two rows are temporary edits of `kv_connect/write.rs`,
which also show that the test can fail.

| Rule | Client | Writes | Threw | Applied twice | Acknowledged and lost |
|---|---|---|---|---|---|
| Reply after the commit | Deno 2.9.10 | 9,145 | 0 | **512** | 0 |
| Send the 200 headers, then submit at once | Deno 2.9.10 | 20,113 | 250 | **136** | 0 |
| Send the headers, submit after a PING acknowledgment (chosen) | Deno 2.9.10 | 7,075 and 8,796 | 725 and 708 | 0 | 0 |
| HTTP/1.1: submit at once, never answer 5xx afterwards (chosen) | `@deno/kv` 0.14.2 | 6,949 | 198 | 0 | 0 |

The price is that an interrupted write throws, and one more round trip to the gateway: on loopback a write took 0.3 to
0.6 ms more than over HTTP/1.1 in two runs, and 0.06 ms less in the third. A write with a `$request_id` check avoids both.

### Where the PING comes from

| Option | Verdict |
|---|---|
| `hyper` for HTTP/2, with a socket wrapper that injects PING frames | Not built: `hyper` does not tell a handler its stream id, so a HEADERS frame cannot be matched to a write |
| `h2` directly, calling `ping` after `send_response` | Not built: `h2` writes a pending PING before queued HEADERS, so the acknowledgment would prove nothing |
| `h2` directly, with a writer that reports each HEADERS frame once it is written | Chosen. It costs about 130 lines of stream handling, and gRPC shares them |

Owning the request body had a second benefit: every stream reset is an error, so a truncated upload cannot be parsed as a
complete, invalid bundle and answered with a final `not_committed`.

### Sums of numbers and bigints

V8 values are opaque to shards. Teaching the evaluator V8 would put a foreign format into the replicated state machine, for
an operation that only `mutate` reaches. The gateway evaluates such sums and guards each key with its versionstamp. Two
details were needed for exactness: a type error counts only if the application's checks pass, so the checks are then
committed alone; and a new request id is used only after a recorded rejection.

### Against denokv

Purchases per second (a read and a checked write), alternating in one run:

| Server | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Kuroshio, 3 replicas, 1,536 clients on 3 gateways | 39,961 | 30,346 | 36,351 |
| `denokv` 0.14.0 with default options, 64 clients | 1,632 | 1,396 | 855 |
| `denokv` with 1 ms write batching and 4 workers, the better of 128 and 1,536 clients | 5,273 | 5,416 | 4,280 |

That is 22 to 43 times the default server, and 5.6 to 8.5 times the tuned one. One gateway alone gave 19,000 to 25,000 and
was the bottleneck: about 50 µs of CPU per HTTP/2 request, in a flat profile whose largest part (15%) is the allocator.

## The worst gap: a 1 MiB bundle of JSON documents

It took 38 to 44 ms over HTTP/JSON, against about 12 ms for as many opaque bytes over KV Connect; no other request differed
by more than a factor of about 2. The strict parser splits one level at a time into unparsed text, which keeps number digits and
gives errors their path, but it scanned each document four times before canonicalization scanned it twice more.

| Parsing alone, best of 20, three runs | Before | After |
|---|---|---|
| Canonicalizing the 1,000 documents: no allocation for a number that is already canonical, one pass per string | 10.0, 6.7, 6.7 ms | 6.6, 3.8, 5.9 ms |
| 16 x 64 KB strings, which only the single scan along `mutations[].value` affects | 1.7, 1.6, 1.4 ms | 0.6, 0.5, 0.6 ms |
| The whole bundle of documents | 18.2, 17.2, 17.2 ms | 12.4, 7.1, 7.1 ms |
| A purchase | 4.8, 4.1, 3.0 µs | 3.6, 2.3, 3.4 µs |

End to end, alternating: 38.5, 43.8 and 39.4 ms became 24.6, 26.2 and 19.6 ms. One validating scan of the text takes 1.1 to
2.0 ms, so canonicalization is the remaining cost. Bodies above 32 KiB are now parsed on a blocking thread, because the
runtime's workers also carry Raft traffic; that effect was not measured. A hand-written tokenizer would remove one more scan,
and was not worth a second JSON parser. `serde` derives were ruled out at the start: they round `9007199254740993.0`, and
accept an array in place of an object.

## Feed subscribers

Subscribers that have caught up share one poll and one rendering of each event. A test counts fewer than 500 polls for 100
subscribers and 50 events. With 10,000 streams on one node, an event reaches the last one 60 to 82 ms after the commit was
sent, client included. Three flaws of the first version were found by reasoning and not by a test:

- A subscriber joined the shared poll only at a position inside its window. On a busy database its own reply is always newer
  than the shared one, so it would never have joined. It now waits for the window to reach it.
- One subscriber with a position beyond the end of the feed started a shared poll that nobody else could use. Such a poll is
  now replaced.
- A page that the shard had filtered by prefix looked short, and so like the end of the feed. Streams now filter in the gateway.
