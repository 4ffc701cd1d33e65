# The Rust SDK copied a slow upload to every gateway

Found by a model-run test: with three gateways and an uplink of 400 kbit/s,
a commit of 900 KB, which needs 19 s, ended `Unknown` after 30 s.

- **Cause.** Only the gateway's reports show that an upload progresses. After `silence_timeout` without one, the call moves to the next gateway,
  and the copies share the link. A gateway reports only complete frames, and one of 16 KiB took 330 ms.
- **First fix.** Request frames have 4 KiB.
- **Cost.** On loopback, that commit takes 10 to 11 ms instead of 8 to 10 ms.
- **What remained.** With a longer queue, the reports still pause for more than `silence_timeout`, also without packet loss. The probable cause is that
  TCP's acknowledgments and retransmissions wait behind the upload. Frames of 2 KiB did not help.
- **Rejected.** A longer silence limit during uploads, or counting TCP's acknowledgments, which the kernel of a paused gateway also sends.
  Both would [delay the failover](../fixed/upload-probes-delay-failover.md).
- **Second fix.** A gateway whose latest batch reported an upload counts as silent only once its probe is [late](../../decisions/hedging.md) against another gateway's.
  A full uplink delays both. The failover from a paused gateway takes 100 ms longer during an upload.
- **Tests.** `request_frame_arrives_within_the_heartbeat_interval_at_400_kbit_per_s`. `upload_is_not_copied_while_its_reports_are_delayed_by_a_second`.

Measured on three nodes with TLS, behind `tc` with `htb`, `pfifo` and an MTU of 1,500:

| Queue | 16 KiB | 4 KiB |
|---|---|---|
| 5 or 10 packets (up to 0.3 s) | `Unknown`, 3 or 4 attempts | Committed in 19 s, 1 attempt |
| 20, 50 or 1,000 packets | `Unknown`, 3 or 4 attempts | `Unknown`, 3 attempts |

With the second fix and without TLS, one run each committed in 19, 19 and 28 s behind 20, 50 and 1,000 packets. All three ended `Unknown` without it.
