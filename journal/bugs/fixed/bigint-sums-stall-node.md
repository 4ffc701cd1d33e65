# One tenant's bigint sums delayed other databases

Found by model-run tests of the clients.

**Symptom.** 500 writes of 1,000 sums on a bigint of 64 kB delayed another database's commits by 5 to 9 s.

**Cause.** Each write built 64 MB of results on an event loop, twice, before the size limit refused it.

**Fix.** The evaluation stops at the size limit of a bundle.

**Test.** `evaluation_stops_at_the_size_limit_of_a_bundle`.
