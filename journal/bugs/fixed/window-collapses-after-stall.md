# A gateway's window stayed nearly empty for 30 s after a stall

Found by model-run tests of [repeated pauses](repeated-pause-ends-sdk-calls-as-overloaded.md): in some runs, the last calls completed at 15 to 33 per second for 30 s.
The router's model shows the same, with 1% of the goodput.

- **Cause.** A window adopts a delay as its baseline once shrinking has had no effect for three times the peak latency. After a stall, that peak was up to 10 s.
- **Fix.** Earlier rounds add at most 1 s to the peak.
- **Test.** `limit_ends_soon_if_a_stall_leaves_a_longer_path`.
