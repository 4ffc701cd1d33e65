# With one paused node, a deletion discarded commits that running followers lacked

- **Found by:** a model-run test.
- **Symptom:** One node of three was paused, and a deletion arrived through another. With `--interval-ms 60000`, 18 of 24 backups lacked their last commits, and 1 of 9 with the default.
- **Cause:** The backup's client left a silent gateway only after `BULK_ATTEMPT_TIMEOUT`, 15 s, and a deletion waits for 7 s.
- **Fix:** A follower's client requests `/healthz` from each gateway twice per second. A gateway loses its calls, listings included, if it sends nothing for 500 ms plus three round trips after another has answered a later probe.
  It gets calls again once it answers. On real processes, 60 of 60 backups were then complete.
- **Rejected:** The ordinary timeouts. They cannot tell a paused node from the queue of a slow link, and a listing would take 2 s to leave the node, of the 3 s that the renewal interval leaves.
- **Costs:** The probes. Through a shared link of 250 KB/s with a queue of 3 s, a follower received 12.1 MB for 12 MB of values, so no page was repeated. Packet loss was not measured; it can cause one copy of a page per gateway.
- **Limits:** With a single URL, such as that of a load balancer, there is no other gateway to compare with.
- **Tests:** `call_leaves_a_paused_gateway_before_the_silence_timeout`, `missed_probe_moves_a_transfer_only_if_it_has_stopped`, `gateway_is_silent_until_its_missed_probe_ends_unless_it_is_the_last`.
