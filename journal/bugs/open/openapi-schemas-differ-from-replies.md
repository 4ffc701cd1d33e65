# The generated Go client cannot decode the cluster's status or topology

Found by a model-run test. `tests/known-issues/openapi-schemas-differ-from-replies.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** A45: "Clients generated from `openapi.yaml` work in Python, TypeScript and Go; replies match the schemas".

**Trigger:** plain use, with the generator and flags of `scripts/test-generated-clients.sh`.

**Expected and actual:** expected decoded replies. `load/openapi_admin_client.go` shows:

- `GetClusterStatus` always fails: `unknown field "name"`. The TypeScript client silently drops each node's `name`, `region` and `error`.
- `GetTopology` always fails: `unknown field "cluster_version"`. `ChangeMembership` has the same reply type.
- `DescribeDatabase` fails with `max_size_bytes` of 2^53 - 1, because `max_request_bytes` is then a string. That starts at about 2^48.
- `MinSequence` is an `int32`. It cannot hold the sequence number of any restored database, or of one after 2^31 commits, so that client cannot read its own writes with eventual reads.

**Repeats:** the script, which needs no generator, 4 of 4 runs; control 0 of 4. The Go client failed on 3 of 3 nodes.

**Cause:** in `docs/openapi.yaml`, `ClusterStatus` and `Topology` declare only some properties. `max_request_bytes`, `min_sequence` and `expires_at_ms` are plain integers; the last is a string after gRPC's `at_ms` above 2^53 - 1. The tested programs call four routes.

**Fix:** declare every property or set `additionalProperties: true`, and use `LargeInteger` for those fields. Let each generated client call every route.
