# An attempt that waited at a paused gateway committed in the next database

Found by model-run tests of the known issues.

**Symptom.** The first attempt of `order/7` waited in the socket of a paused gateway. Its retry committed, the name was deleted and created again, and the attempt committed there too.

**Cause.** The request was [not fenced](internal-copy-writes-successor.md). The fence alone leaves a race: the resumed node can apply the catalog's feed before it reads the socket.

**Fix.** A node records when it learned of each deletion (`succession.rs`), and refuses changes to that name which it received before then or up to 1 s later.
The refusal is retryable, so only a client that still waits repeats the request. A deletion returns after that second.

| Rejected | Reason |
|---|---|
| Keep string ids across deletions | The API promises that they are new in the successor |
| Refuse only after a detected pause, or an expired lease | Shorter pauses pass |
| Fetch the revision in the SDKs before a commit | It adds a round trip, and leaves plain HTTP open |

**Limits.** A resumed node must read its sockets within the second. A request that first reaches a node after that, from a proxy or a client's own retry,
has the bytes of a new request, which must execute. A UUIDv7 or a token of one name covers that case.

**Cost.** Every deletion takes 1 s more.

**Test.** `gateway_refuses_the_changes_that_it_reads_together_with_a_deletion`.

This mechanism and its tests were replaced by [incarnations](../../decisions/incarnations.md).
