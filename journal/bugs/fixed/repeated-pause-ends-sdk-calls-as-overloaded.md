# A second long pause ended SDK calls as `overloaded`

Found by model-run tests of the overload fixes. No release had it. With 6,000 callers and two pauses of 12 s, about 1,000 calls failed.

- **Causes.** The returning backlog starts an overload at the gateway. Its `StallDetector` had learned the first pause as a normal wait, so the second did not end
  that overload, and the SDK got only refusals. Both SDKs also counted a `timeout` or `unavailable` with a `credit_count` as a refusal.
- **Fix.** The detector tolerates a long wait only after two stalls less than 500 ms apart, and only until results have flowed for 500 ms.
  In the SDKs, only answers and `overloaded` replies end an interval, and 1 s with only other errors ends an overload.
- **Limit.** Three or more pauses less than 500 ms apart look like a slow leader, whose overload must last.
- **Tests.** `stall_ends_an_overload_that_follows_an_earlier_stall`, `long_waits_are_no_stalls_only_while_they_are_consecutive`, `errors_of_a_stall_end_no_call`,
  `failures_of_a_stall_end_an_overload`, and "the timeouts of a stall end no call" in TypeScript.
