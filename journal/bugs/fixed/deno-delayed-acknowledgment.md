# Sequential calls from Deno over HTTP/2 took 45 ms

Found by model-run tests of the clients. The expected time was 1 to 3 ms.

**Cause.** Deno leaves Nagle's algorithm on, and writes HEADERS and DATA separately. DATA waited for the node's delayed TCP acknowledgment.

**Fix.** `AcknowledgingStream` sets `TCP_QUICKACK` whenever it has read all input of an HTTP/2 connection whose latest request is not gRPC. The medians
were then 2 to 6 ms on a loaded machine.

**Cost.** One system call, and at most one packet, per burst of input on those connections. Not measured.

**Test.** `body_that_follows_its_headers_does_not_wait_for_a_delayed_acknowledgment`.
