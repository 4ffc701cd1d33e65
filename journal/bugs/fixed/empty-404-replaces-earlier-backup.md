# One empty 404 made `backup` replace a backup of format version 1

- **Found by:** a model-run test.
- **Symptom:** The first `GET` of `manifest.json` in a location that `46e4bfa` or `26ebd78` had written got a 404 without a body. `backup` scanned again, replaced the manifest and exited with 0, so every earlier point was lost.
  `backup --all` did the same, where it should have refused the location.
- **Cause:** An empty 404 is trusted until the server has served an object. The conditional write of `origin.json` catches that mistake, but version 1 has no such file.
- **Fix:** Before it writes `origin.json`, a new backup reads `manifest.json` again. If that has version 1, the run continues as an extension. If the server has served neither an object nor an error code by then,
  the backup first writes `ID/probe`, against which an empty 404 is checked.
- **Rejected:** A conditional write of the first `manifest.json` before `origin.json`. A crash between the two would leave a backup that counts as damaged.
- **Costs:** One more read at a creation. On a server without error codes, up to three more requests and one small object.
- **Test:** `empty_404_for_the_manifest_does_not_replace_a_backup_of_format_version_1`.
