# A commit got `overloaded` for a retransmission while its first transmission committed

Found by model-run tests of open leads.

**Symptom.** With fsyncs of 900 ms and an overload, up to 712 bundles per run had committed although their only call got 429.

**Cause.** A router sends a request again after 1 s, and returned the first reply to any transmission. The leader's queue refuses
without looking at ids. Both SDKs likewise returned the refusal of their last attempt after an unanswered one.

**Fix.** Every party that sends a request more than once counts its copies. `overloaded` and `rate_limited` become `unavailable` unless
all copies are known to have no effect. `Moved` proves that for one copy. `NotLeader` does not, because a deposed leader's entry can commit.
The router's windows and credits still see the refusal.

**Rejected.** Waiting for the other copy would often return the outcome. But an ingress answers several copies once, and a copy can be
lost, so the request would often hold its credit until its deadline, during an overload.

**Cost.** Some refusals that had no effect are now 503, for example those of requests that first went to a follower.

**Tests.** `refusal_excludes_an_effect_only_without_another_transmission` (router), `refused_retransmission_of_a_committed_bundle_is_not_overloaded`
(simulator), `call_is_not_overloaded_if_an_earlier_attempt_may_take_effect` and its TypeScript counterpart.
The checker no longer lets a call with either reason explain an effect. The promise relies on the transport's delivery at most once,
so the simulator exempts the calls during which its network duplicated a message.
