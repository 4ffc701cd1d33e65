# The overload of one region-survivable database got the shard's other databases refused

Found by a model-run test.

- **Symptom.** One database was offered twice the 40 Mbit/s between the regions. Up to 46% of the small commits of three others got 429, and the rest took up to 8.5 s.
- **Cause.** A database could have 8 MiB uncommitted, which is 1.7 s of that link, and any amount after 200 ms without a commit, which one large entry takes there.
  The other databases waited behind it in the log, and their gateway took that delay for their own overload.
- **Fix.** In a shard that spans regions, a database may have only the bytes that it has committed in the last 0.5 to 1 s, between 1 and 8 MiB. That log is stalled after 2 s,
  which for an idle database now count from its first batch.
- **Cost.** A burst after an idle second needs about four round trips to reach 8 MiB. With a commit latency between 1 and 2 s, a database commits about 1 MiB per round trip.
  The other databases still wait for 1 to 2.4 s. The bound is per database, so [many heavy ones](../open/many-databases-delay-remote-log.md) still add up to a longer delay.
- **Test.** `remote_log_takes_what_it_has_recently_committed`.
