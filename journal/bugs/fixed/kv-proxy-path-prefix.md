# Deno KV clients lost a proxy's path prefix

Found by model-run tests of the clients.

**Symptom.** After opening `/store/kv/game`, a client called `/kv/game/snapshot_read`, and got 404.

**Cause.** The metadata named the endpoints by absolute paths.

**Fix.** They are relative: `../kv/game`.

**Test.** `endpoints_keep_the_path_prefix_of_a_proxy`.
