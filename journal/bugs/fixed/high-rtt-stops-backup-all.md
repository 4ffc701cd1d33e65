# `backup --all` failed for region-survivable databases at a round-trip time of 700 ms

Found by a model-run test.

**Cause.** A listing of heads had a fixed timeout of 2 s, and had gained a read barrier.

**Fix.** Listings and descriptions wait for 6 times the highest configured round-trip time, and at least 2 s. The wait of a deletion for its backups grows alike, up to 20 s.
The timeout of a region's probe doubles from 5 s to 20 s while no region answers. A restore leaves the timeout for its source's skipped numbers to the gateway, instead of 3 s.

**Costs.** Above 333 ms, an unavailable shard delays a listing or a description for longer.

**Test.** `remote_database_is_listed_and_described_at_a_high_rtt`.
