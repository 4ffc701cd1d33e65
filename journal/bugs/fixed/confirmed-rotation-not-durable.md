# A power loss undid a confirmed rotation

Found by model-run tests of durability.

**Symptom.** After `cluster confirm` had succeeded, a power loss made the nodes accept the retired admin token again, or left `spec.json` empty.

**Cause.** A reload read the distributed files from the page cache, and reported their digest without syncing them.

**Fix.** `node.toml`, `spec.json` and every certificate and key are read through `read_synced_file`. It syncs the handle that it has read, and each
directory on the path, also behind symbolic links. A failed sync fails the start or the reload. A reload now runs outside the event loops.
The manual's `distribute` also syncs, which shortens the time in which a power loss can damage files that no node has loaded yet.

**Test.** `reloaded_credentials_survive_a_power_loss`.
