# Request, feed and expiry records

## Problem

The state store dominates CPU on all three replicas, at about 4 µs per extra key and replica. A plain layout writes a
request record and a feed record per bundle, and later deletes both.

## Records per batch

Measured with `cargo bench -p kuroshio-pipeline`, with an apply every 100 ms and ids from four client distances. The key
counts include the deletions of feed trimming, but not those of request trimming, which starts after an hour.

| Workload | Store keys per bundle | Entry bytes per bundle |
|---|---|---|
| One hot key, one bundle per batch (so records per bundle) | 3.00 | 227 |
| One hot key, 250 bundles per batch | 0.02 | 81 |
| Purchase (two rows), 250 bundles per batch | 0.98 | 300 |
| Purchase on 2,000 databases, about one bundle per batch | 4.05 | 426 |

Packing and folding remove the store from the hot key's cost, and halve the purchase's row writes. They do nothing for
idle databases, which still write a descriptor, a feed record and a request record per bundle.

The following options were rejected by reasoning and not built.

| Option | Reason |
|---|---|
| Request records inside the feed record | One key fewer, but a lookup must scan all batches near the id's time (millions of ids on a hot database), and the two retentions differ |
| Packing per apply run | Fewer keys on warm databases, but runs differ between replicas, so the leader could not name the keys to trim and replicas could not be compared bytewise |
| Trimming with range deletions | Cheaper to write, but tens of thousands of databases would keep range tombstones in the way of every lookup. We use point deletions, and floors in the descriptor so that no scan passes over them again |
| A packed, append-only expiry index | A key whose 30-day TTL is refreshed every second would leave 30 days of stale entries outside the quota. The index has exactly one record per key |
| A durable index of due databases | It would be state outside a database's prefix, which a move would have to carry. A new leader scans the descriptors instead |

## Recent ids without a store read

The first idea was one watermark: an id newer than every stored id is new. One id from a clock that runs ahead defeats it
for all clients, and so does every failover for the ids in flight. The filter therefore keeps fingerprints in slices of
256 ms of id time, and completes a slice with one scan after its fourth miss. With an id 60 s ahead in the store and a new
leader, a test requires that 1,000 bundles in one second cause at most 20 lookups; the watermark alone would cause 1,000.
