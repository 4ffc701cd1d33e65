# During a region's outage, a short stall blocks a healthy database's large calls in TypeScript

Found by a model-run test. It was a regression of the [pool of stalled calls](region-outage-blocks-local-range-reads.md). Beside 40 range reads/s to a stopped region, a pause of 2.5 s of the local nodes delayed local reads by about 25 s.

**Cause.** The pool was full, so `ConnectionLimiter` closed the attempts of each local call and queued it behind those of the failed region. Only an answer resumes a database, and it had no request in flight.

**Fix.** A database without a connection in that pool preempts one: first of a database that has several, then of one that has answered nothing since the oldest stalled call began, oldest first. If its call ends without an answer, its next waiting call gets the connection.

**Rejected.** Round-robin admission: no connection becomes free before the first total timeout, and an outage can stall thousands of databases.

**Limits.** A database that has answered nothing since the outage began keeps its connection only until about 200 other databases have stalled after it. [A later fix](preempted-databases-wait-behind-one-stalled.md) replaced both orders with a priority.

**Test.** "database resumes after a pause beside" in `sdk/typescript/test/isolation.test.ts`.
