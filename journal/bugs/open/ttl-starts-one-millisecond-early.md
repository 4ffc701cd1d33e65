# A TTL can count from 1 ms before its request

Found by the simulator as seed 53000984 at `30380077`, in one of 3,000 runs. It has no test, and no fix has been tried.

- **Symptom.** The checker reported `EarlyExpiry`: the `ttl_ms` of sequence 46 counted from at least 1 ms before its request was sent.
- **Cause.** Not traced. Candidates are the separate rounding of `wall_ms` and `pending_step_ms` in `Estimate::convert_reading`, and a time that a node took from its peers.
