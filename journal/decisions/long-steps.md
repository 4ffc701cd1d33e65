# Long steps on the event loops

A step should hold an event loop for about 1 ms. To find longer ones, a client requested `/healthz` every 0.2 ms from a node with one
loop, while another sent one large HTTP request. The figure is the most CPU time that the loop's thread (`schedstat`) used during one
probe. The host was busy with builds, so wall times meant nothing, and these times vary by a factor of 2. The binaries had no LTO.

| Request | Before, ms | After, ms | Cause and change |
|---|---|---|---|
| Scan of 10,000 entries of 200 bytes | 8.5, 8.4, 11.5 | 0.9, 0.9, 0.6 | The gateway decoded, encoded and freed the result on the loop. Above 256 KiB another thread does |
| Feed page of 10 events, 2 MB | 15.1, 15.5, 13.5 | 0.5, 0.8, 0.5 | The same, which left 5.9 ms: the leader counted a stored event as one point read. Above 64 KiB a job reads the page |
| Deletion of a database with 600,000 cached rows | 11.6, 11.2, 13.9 | 1.7, 0.6, 0.9 | The cache was dropped on the loop. A job drops it, also after a move and when a leader steps down |

The first two rows are the medians of 5 requests in 3 alternating runs; the third has single requests.

## Options for the gateway

- Encoding in slices needs a resumable encoder for each of three protocols.
- A thread for every large result could fill the pool that evaluation uses. So there is one permit per event loop.
- A stream of calls waits for its conversion, and on a busy node also for the next tick. So it changes threads only for a reply of at least
  1,000 entries, and never for a batch of commits.

## What remains

- A `delete_range` of 10,000 keys is one step of 6 to 17 ms, mostly cache misses in the overlay's hash map. Evaluation is a pure function
  that starts again after each round of fetches, and its writes then enter the overlay together. Slices need an evaluator that keeps its
  position, its writes and its covered ranges between turns.
- The creation of 10,000 databases in one request has steps of 34 to 55 ms. A profile attributes half of the loop's time to the kernel
  clearing new pages.
- 1,000 sets, pops or point reads in one request take 1 to 3 ms.
