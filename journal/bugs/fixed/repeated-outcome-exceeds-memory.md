# Concurrent repeats of one request id with a large outcome took a node beyond `memory_mib`

Found by a model-run test of the memory fixes. Three gateways each sent 200 copies of a commit with an outcome of 6.75 MB, and a node of 512 MiB reached 558 MiB in the second round.

**Cause.** A copy that joined a request in flight was answered from that request's record without a reservation, but the host copies the outcome for each reply.

**Fix.** Each copy, cancellation and lookup reserves an outcome above 4 KiB in the budget of read results (`requests.rs`). One that cannot stays in its request, which reads the record again after the apply,
as a [deferred lookup](retry-refused-as-overloaded.md). The first copy never waits, and retransmissions to one address share a reservation. A request whose record was found has no bundle any more, so it never executes again:
if the record is gone by then, its copies get `unavailable`. Four rounds now peak at 182 MiB, and at 171 MiB with a read in each commit.

**Cost.** While that budget is full, a copy waits for the apply and for another read of the record.

**Tests.** `copies_of_a_request_each_reserve_its_outcome` and `retransmissions_share_a_reservation_and_a_waiting_copy_is_never_executed_again`.
