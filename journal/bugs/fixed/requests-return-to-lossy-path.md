# Requests left a path with 40% loss late, and returned to it

Found by reading a test, which allowed 6 s where the aim was 3 s. Other seeds of that scenario missed the 6 s too.

- **Symptom:** Of 48 simulated runs (16 seeds, and loss in each direction and in both), 25 still used the path after 3 s, and 7 after 6 s, the last in the 13th second.
- **Causes:** Each standby ingress looked good after a few lucky probes, and was tried in turn. Three lost probes in a row counted as an outage, which removes a penalty, so the penalties barely accumulated.
- **Fix:** Once retransmissions show losses on an ingress whose latency justifies a detour, all ingresses of its region get two penalties. An outage removes a penalty only if that is the only one.
- **Result:** 45 of the 48 runs have left the path for good after 3 s, and the other 3 after 4 s. In those, the latency estimate of the ingress in use took over 2 s to rise.
- **Failed attempts:** While every outage removed a penalty, requests returned in 3 runs even after the maximum penalty. Counting only a silence of 2 s as an outage cured that, but kept a recovered ingress out of use (`silent_ingress_is_avoided_until_it_answers_a_ping`).
- **Cost:** If only one ingress is lossy, requests can take a detour for up to 4 s before they use the next one.
- **Test:** `commits_leave_a_slow_or_lossy_path_and_stay_away`, now with 3 s. [Other seeds miss that](../fixed/lossy-path-is-left-late.md).
