# Values of 256 KiB, and one round trip for large messages

## Problem

Saving 140 KB took two round trips, and reading 100 rows of 1.4 KB three. Reservations derived from the limit on values, so raising it would have quadrupled them.

## Causes and choices

| Cause | Choice | Rejected |
|---|---|---|
| A message above 128 KiB took a stream. At 1% loss, 7 of 10 messages of 120 packets lose one | Datagrams with parity up to 1,088 KiB, in a queue that smaller messages overtake. Streams remain for backlogs and slow paths | Only a higher limit: 1 MiB would delay small commits by 9 ms, and never cross a path whose queue is shorter than the burst |
| A read above 128 KiB was refused, reserved and sent again | The first attempt may return 1 MiB, which is reserved on arrival. A larger result reports the mean size of its first entries | Reserving every read in advance: 1,800 reads in flight would hold 460 MB. Fixed steps of 1, 8.5 and 80 MiB: built, but a budget of 32 MiB then held two reads of 4 MiB instead of five |
| A replica reserved the upper bound of a result, so it refused the second of four callers of 1,000 small keys | The reservation stays an eighth above the size so far | Steps of four times: one result of 4 MB fitted where three had |
| A check reserved the largest possible entry on disk, and a `delete_range` 80 MB | The descriptor has the largest key and value that the database has held | |

Credits and the congestion window were wrong guesses: an idle link keeps its window of 16 MiB.

A result that is announced once and then lost in datagrams would have waited 3 s, so a first announcement counts for 600 ms.

Fragments now fill their packets, so that the messages of a tick share one system call. A value that is read loses a copy at the row's decoding, at the packet's
buffer, in the gateway's reply queue and at the gateway's decoding. In a profile of `title.toml` before these changes, all copying was 5% of the nodes' CPU time and UDP sends were 8%, so the
earlier estimate of a 15% gain was too high. Their own gain is not measured.

## Measurements

Model-run on a busy host, with 3 regions of 3 one-core nodes, 1% loss and an 8 ms fsync (`scripts/measure-pinned.py --nodes-per-region 3`). Each figure is one run of 6 s, in ms above the RTT of 150.
The old version is `562d3b98`, and the new one includes other changes.

| `large-messages.toml` | Old | New |
|---|---|---|
| Save of 141 KB, p50 | 163, 167, 166 | 13, 17, 20 |
| p99 | 334, 338, 224 | 28, 48, 50 |
| Read of 100 rows, p50 | 304, 308, 308 | 3, 6, 7 |
| p99 | 354, 475, 485 | 8, 20, 28 |
| Bytes on all links per transaction, in thousands | 451 to 470 | 624 to 644 |

The further bytes are the parity, and the second copy with which a new link starts.

With `range-deletions.toml`, the old reservation allowed 12,000/s at a p99 of 28 on a disk with 27 GB free. At 20,000/s with 4 GB free, the old p99 was 65 and 72 at 155 µs of CPU,
and the new one 23 at 82 µs. The new version also had 116 at 12,000/s and 430 at 20,000/s, the latter with refusals, and in two further pairs of runs both versions refused requests.
The host's steal time was 1 to 8 s in those runs.

One run of `scripts/time-interfaces.sh requests` on the same host, whose load average was about 90, gave these medians in ms:

| Request | Rust SDK | HTTP/JSON | TypeScript, Node.js | TypeScript, Deno | KV Connect |
|---|---|---|---|---|---|
| Write; read 100 B | 1.7; 0.9 | 2.6; 1.5 | 4.5; 2.9 | 4.2; 3.7 | 2.5; 1.1 |
| Write; read 256 KB | 6.2; 1.6 | 4.6; 1.0 | 9.1; 7.6 | 8.2; 5.2 | Not measured |
| Write 16 x 64 KB | 17.1 | 12.4 | 22.9 | 21.3 | 13.9 |

Deno's stock client reads and lists values of 256 KiB, and watches ten of them at once.
