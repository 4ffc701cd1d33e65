# A commit that waited in its connection executed in the next database of the name

Found by a model-run test. `46e4bfa` has it too.

- **Symptom.** A commit under a string id waited in an `Exchange` stream behind an unread reply, or for its last byte, while its database
  was deleted and created again. It then executed in the successor. So did a commit that was pipelined on HTTP/1.1 behind a long poll.
- **Cause.** The gateway refuses a change that it received before a deletion, but took the time at which the handler read it.
- **Fix.** The unread input of an `Exchange` stream keeps its arrival times, to 10 ms, and a message has the time of its first byte.
  HTTP/1.1 input that the connection did not wait for has the latest time at which its socket was empty.
- **Rejected.** One time for the whole buffer would also refuse the commits that were sent after the creation.
- **Cost.** A clock read for each frame of such a stream and each read of an HTTP/1.1 socket. The time of a pipelined request is a lower bound,
  so one that was sent after the creation can get `unavailable`, or `conflict` if it is a retry with `Kuroshio-Elapsed-Ms`.
- **What remains.** Input that flow control keeps in the client is a [late request](late-string-id-reaches-successor.md). By reading, so is
  input in the socket of an HTTP/2 connection that is no longer read, because its client does not read that socket and its share is full.
- **Tests.** `delayed_input.rs` of the gateway.

This mechanism and its tests were replaced by [incarnations](../../decisions/incarnations.md).
