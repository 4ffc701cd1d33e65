# SDK calls that got only refusals ended at the total timeout

Found by model-run tests of the [fix for stalls](kb38-refusals-after-pause.md), which had caused it.

- **Cause.** The refusals of a stall looked like those of an overload, so the SDKs ignored both.
- **Fix.** A refusal for lack of memory names its `Shortage`. The gateway [holds the request](full-leader-queue-refuses.md), or passes the refusal on without
  `credit_count`. A stall also ends a gateway's overload. Refusals without any answer for `overload_timeout` are again an overload in both SDKs.
- **Tests.** The SDKs' overload tests in their original form, `calls_end_after_the_timeout_if_all_replies_are_refusals`, `stall_ends_an_overload` and
  `refusal_for_a_lack_of_buffers_names_no_credits_during_a_stall`.
