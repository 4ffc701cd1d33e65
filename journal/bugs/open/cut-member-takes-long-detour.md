# A member that is cut from the other members takes long detours

**Found by** a model-run review of the test of [the detour](../fixed/member-cut-from-voters-takes-no-detour.md), in the simulator.

- **Symptom.** The links from one member of a region-survivable shard to the other two are cut, and its gateway gets 20 commits/s. With all of 16 seeds, a run missed the first bound of 580 ms or had refusals; commits took up to 891 ms.
  With 3 of them, 20 to 32 of the 640 commits were refused as `overloaded`, until [credits](../../decisions/credits.md) ended that.
- **Cause.** Not traced. Relays that hold requests for a distant majority are sometimes taken for late.
- **Tests.** `member_that_is_cut_from_the_other_members_takes_a_short_detour` is expected to fail.
