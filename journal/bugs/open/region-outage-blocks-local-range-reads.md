# An outage of one region makes a TypeScript client's range reads fail in healthy databases

Found by a model-run test. `tests/known-issues/region-outage-blocks-local-range-reads.mjs` shows it. No fix has been tried.

**Kind:** other promise (availability).

**Promise:** `docs/concepts/guarantees.md`: "A cold or overloaded database does not exclude another". T14 and `connection-limiter.ts`: a database "that stalls leaves half of them to the others". The same kind as the fixed `rust-outage-blocks-other-databases` and `bun-outage-blocks-other-databases`. The limiter is new since `08ba9a9b`.

**Trigger:** an ordinary fault, with default settings. A client lists up to 100 items 40 times per second, spread over 2,000 databases of a region that stops.

**Expected and actual:** expected reads of a local database to take milliseconds, as in the control. After 13 s they wait for up to 30 s, and then fail. In an outage of 70 s, 286 of 350 took over 3 s, and 219 failed. With 40 remote databases none did.

**Repeats:** 5 of 5 runs; control 0 of 2.

**Cause** (read): in `ConnectionLimiter` (`sdk/typescript/src/connection-limiter.ts`) a call keeps its share through all retries, for `totalTimeoutMs`. `#hasCapacity` limits each database alone, so 512 stalled databases with one call each take everything. That needs only 17 calls per second. The limit covers every range read above 32 entries or without a limit, large commits and administration. The Rust SDK is not affected.

**Fix:** release a call's share during its backoff, and reserve a part for databases whose latest call was answered.
