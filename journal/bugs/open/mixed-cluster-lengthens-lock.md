# At cluster version 7, a region's outvoted step makes a lock of 1 s last a day

Found by a model-run test. `tests/known-issues/mixed-cluster-lengthens-lock.py` shows it. No fix has been tried.

**Severity:** low. It needs an unfinished upgrade, and is probably no regression. The guarantees and the runbook promise `unavailable` without this exception.

**Trigger:** one region of three runs the new program, and the others `3fea47d4`. Its wall clocks step ahead by a day.

**Seen (de766fb7):** HTTP 200, and the lock expires in 86,398 s. A cluster that the new program founded answers 503. `load/clock_cases.py mixed` also accepts TTLs after restarts a day ahead or behind.

**Cause (read):** `Header::new` omits `DISPUTED_CLOCK_BIT` below version 8, so two disputed followers form an undisputed quorum, even for a disputed leader.

**Suggested fix:** below version 8, refuse TTLs while the leader's own clock is disputed. Otherwise state the exception.
