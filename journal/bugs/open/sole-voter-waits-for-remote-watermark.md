# A sole voter waits without end for its remote watermark

Found by the simulator as seed 881755 at `1043ed4f`, in one of 1,200 runs. It has no test, and no fix has been tried.

- **Symptom.** After the faults had ended, the empty sole voter of shard 0.1 stayed in recovery with `needs_remote_watermark`, so the check of liveness failed.
- **Cause.** Not traced. The node's router had a `max_pending_bytes` of 8,192, and refused the catalog's replication for a lack of it. The read of the watermark may have been refused likewise.
