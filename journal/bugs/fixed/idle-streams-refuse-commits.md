# A token's idle streams excluded its commits

Found by model-run tests of the gateway's memory reservations.

**Symptom.** With 4,047 idle event streams of a token on a node of 512 MiB, 19 of its 20 concurrent commits got 429.

**Cause.** Streams and short requests had the same limit in the budget of open requests.

**Fix.** `admit_request` admits event streams, watches and feed polls only within nine tenths of that budget. `Exchange` streams and
batches carry commits, so they keep the whole limit.

**Rejected.** The bulk limit of three quarters would, by calculation, admit only 8,400 streams of a token with 2,400 MiB.

**Cost.** A token can open a tenth fewer streams. The shared budget still let streams exclude other requests, so they now have
[their own](second-token-streams-refuse-commits.md).

**Test.** `idle_streams_leave_memory_for_the_commits_of_their_token`.
