# A catalog leader with a full disk keeps its leadership, and blocks all administrative changes

Found by a model-run test. `tests/known-issues/full-leader-blocks-catalog.py` shows it. No fix has been tried.

**Kind:** hang.

**Promise:** C19, "A leader hands over when ... its disk ... stalls for about 1 s"; runbook, "Full disk": "Replicas move to nodes with more space", and step 2, "Delete a database".

**Trigger:** one ordinary fault. A foreign file fills the disk of one node of five, which leads the catalog. The other two voters have space.

**Expected and actual:** expected a handover, after which the cluster can be administered. For all 155 s of the run, the node stays leader and `/readyz` stays 200.
Every token creation and the deletion of a database get 503: "the catalog is unavailable: the bundle may need 6528 bytes of disk space". A revocation takes 22 s and answers 202.
Placement also writes to the catalog, so the replica is not moved away either. With a full follower, all changes work.
A full leader of a data shard also stays, and creations on its shard time out.

**Repeats:** 3 of 3; control 0 of 2.

**Cause** (read, not shown): `DiskShare::try_reserve` refuses system bundles, and `Pipeline::poll_entry` withholds entries, before they reach the `WriteQueue`.
`is_storage_stalled` sees only queued writes, so the leader looks idle and healthy. It is a regression: `08ba9a9b` passed (1 run), because its full node stopped serving.

**Fix:** treat a lack of `DiskPriority::Log` credit as a storage stall: hand over, report `can_lead = false`, and fail `/readyz`.
