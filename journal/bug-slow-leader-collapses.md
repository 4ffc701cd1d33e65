# A leader that needs longer than the request timeout for 256 bundles collapses under overload

**Open.** Found by the simulator: with random overloads of up to 2 s instead of 1 s, 1 of 1,500 overload seeds failed `liveness`.

- **Symptom.** That leader evaluated about 18 bundles/s, so nearly every admitted request timed out after 4 s, and returned its credit.
- **Cause, in part.** The pipeline takes `SPARE_BUNDLE_COUNT` (256) bundles of a database at any rate.
- **Test.** `slow_leader_keeps_its_goodput_under_overload` is expected to fail. A sole voter with a thousandth of a core confirms about 80 commits/s
  to 16 callers with a timeout of 600 ms, and none to 600 callers. With three voters, another replica became the leader.
- **Failed attempts.** Withholding the credit of a timeout: the limit then ended for lack of answers. With 8 spare bundles, the goodput returned in two of five
  combinations of speed and timeout, and stayed at zero in three. That count also limits every burst to an idle database.
