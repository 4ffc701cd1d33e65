# Behind an HTTP/2 proxy, a Rust client with steady load stayed on a paused node

- **Found by** model-run tests of routing, with HAProxy and nginx. At 50 reads/s, no call completed in 50 s.
- **Cause.** The client added up all input of the socket, and took more than 1 KiB for a part of a batch. The proxy's control frames and the
  responses to probes reached that sum, so the stream never counted as silent.
- **Fix.** Only a read of at least one minimal TCP segment counts. The readiness check also ignores input after which a unary call has ended.
- **Rejected.** Counting the stream's DATA frames would be exact, but they are delivered only when complete, and 256 KiB take seconds on a slow link.
- **Tests.** `control_frames_of_a_proxy_do_not_hide_a_silent_stream`, `large_unary_replies_hide_no_silent_stream_and_interrupt_no_transfer`.
