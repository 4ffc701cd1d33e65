# One token's concurrent requests delayed another token on the event loops

Found by model-run tests of the [fix for large requests](large-requests-block-event-loops.md).

- **Symptom.** Beside 400 connections with invalid commits of 15 kB, another token's median read took 470 to 650 ms, and about 2 ms beside 4 (development build, 1 loop). It now takes 2.3 ms.
- **Cause.** The loops run ready tasks in turn, so a token's share of them grew with its concurrent requests.
- **Fix.** A body above 1 KiB takes permits of its token's semaphore, which has 64 KiB per event loop. A task returns them after the next poll of the sockets.
  That covers HTTP, batches, unary gRPC calls and KV Connect.
- **Cost.** One task for each such body. The effect on throughput was not measured.
- **What remains.** Smaller requests still share the loops by task. [`Exchange` streams](exchange-streams-starve-event-loops.md) were added later.
- **Test.** `concurrent_bodies_of_one_token_do_not_delay_another_token`.
