# After a pause, the large calls of healthy databases waited behind those of a failed region

Found by a model-run test with 400 local databases, and by reading for 200 or more remote ones. [The earlier fix](short-stall-waits-behind-region-outage.md) was incomplete.

- **Symptom.** Reads of the TypeScript SDK returned up to 26 s after a pause of 3.5 s.
- **Cause.** A database whose only connection was preempted went to the end of a FIFO queue. The victim was the oldest connection, although those of a failed region keep being renewed.
- **Fix.** Databases without a connection are admitted first. One priority orders both admission and preemption: highest is a database that has answered during the outage, and then the one whose stall began last.
- **Cost.** Each admission in the pool of stalled calls passes over its waiting calls.
- **Remainder.** [A database without an answer during the outage](../open/cold-database-waits-behind-later-stalls.md).
- **Test.** "databases resume beside" in `sdk/typescript/test/isolation.test.ts`.
