# Administration calls of the Rust SDK did not leave a silent gateway

Found by model-run tests of the clients. A third of them timed out beside one paused node.

**Cause.** `call_unary` awaited each attempt without a timeout.

**Fix.** The attempt stays open, and the next gateway gets another once the first is silent, misses a probe or exceeds `attempt_timeout`. Changes get
10 s more, because a concurrent copy can turn `created` or `revoked` into false. A call that must not be repeated first finds a gateway that answers a
probe.

**Cost.** One more round trip to the gateway for `create_token` and `rotate_token`.

**Test.** `administration_calls_leave_a_silent_gateway`.
