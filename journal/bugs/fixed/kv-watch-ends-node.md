# One commit ended the nodes that had its watches

Found by model-run tests of the guards.

**Symptom.** With 550 watches, a commit of ten `json` values of 64 KiB and depth 64 blocked the event loops until the watchdog ended the node.

**Cause.** The conversion to V8's format parsed the remaining text again at each level, for each watch, on an event loop.

**Fix.** It takes one pass. Watches and snapshot reads convert documents above 4 KiB outside the event loops. A frame is reserved before
it is converted, so the budget of streams also bounds the queue of conversions.

**Rejected.** Keeping the converted form with the shared event would not help first frames or reads.

**Test.** `nesting_does_not_multiply_the_conversion_time`.
