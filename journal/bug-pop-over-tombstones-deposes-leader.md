# One pop over a long run of deleted keys deposes the shard's leader

Found by model-run tests of the pipeline. One pop over 8 million tombstones caused one or two elections.

**Cause.** The leader took any job of 1 s for a stall, and its successor repeated the scan.

**Fix.** The first 30 s of a scan are no delay. A run of tombstones is still passed in one job: a RocksDB iterator that stops at its
skip limit has no valid key from which to continue.

**Cost.** A leader on which only scans hang is replaced after 31 s instead of 1 s. Point reads, fsyncs and applies keep their timeout.

**Test.** `slow_scan_is_no_stall_but_a_hung_one_is`.
