# Three separate empty 404 replies make `backup` replace a backup of format version 1

- **Found by:** a model-run test.
- **Symptom:** A server without the code `NoSuchKey` answers three reads of `manifest.json` with an empty 404, and serves the requests in between, as a load balancer with one failing backend can.
  `backup` then starts a new backup in the location, and the earlier points cannot be restored.
- **Cause:** Those replies equal the ones for an empty location, and version 1 has no `origin.json` whose conditional write would fail.
- **Rejected:** A conditional write of the first manifest. After `origin.json` it is too late, because that file decides which backup the location holds. Before it, a crash would leave a backup that counts as damaged.
  More reads would only lower the probability. Neither was built.
- **Remedy:** Use a new location, or keep a copy of `manifest.json` until one extension has written `origin.json`.
- **Test:** `three_separate_empty_404_replies_do_not_replace_a_backup_of_format_version_1`.
