# The planner retained a departing voter of the wrong zone

- **Found by** model-run tests of membership, by reading.
- **Symptom.** Two voters were departing, and the replacement of one died with no spare node left. The planner kept the other, so one zone had two of three voters.
- **Cause.** `retain_departing_voter` took the first departing voter.
- **Fix.** It takes the one in the best failure domain. If only one is departing it may still share a zone, as any replacement of a dead member may, and `status` reports that.
- **Test.** `departing_voter_of_the_failed_zone_is_retained`.
