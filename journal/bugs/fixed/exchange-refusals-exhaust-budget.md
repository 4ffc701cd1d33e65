# Unread refusals made a node refuse every token

Found by model-run tests of the guards.

**Symptom.** 40 unread `Exchange` streams with 16,384 denied lookups each reserved 48 of 25.6 MiB, and all other requests got 429.

**Cause.** Refusals, and results and lines of up to 1 KiB, were forced into the budget beyond their token's share.

**Fix.** The refusals of a batch are reserved before any of its calls starts, in the budget of open requests, so that a full budget of
requests still yields one `overloaded` per call. If they do not fit, the stream answers its admitted calls and then ends with `overloaded`.
A result may exceed its request's reservation only if the share has room. Stream pages count their JSON escapes, and one buffer counts
as half of a budget at most on every interface.

**Rejected.** Reserving 1 KiB for each call would admit only about a third as many.

**Tests.** `unread_refusals_of_exchanges_exclude_no_other_token`, `unread_small_results_stay_within_the_share`,
`unread_frames_and_escaped_events_stay_within_the_share` and `buffer_beyond_the_limit_excludes_no_other_holder`.
