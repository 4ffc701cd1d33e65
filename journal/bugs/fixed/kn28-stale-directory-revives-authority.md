# With all nodes stopped, a stale cluster directory revived a retired authority

**Found by** a model-run test of the known caveats.

**Symptom.** `rotate certificates` succeeded in a copy from before a rotation. The nodes then started under the retired authority, and no admin token worked.

**Cause.** The command took the absence of any answer for the absence of a contradiction.

**Fix.** `rotate` writes nothing unless a node has shown that the directory is current. The renewal of expired certificates must work without an answer, so `--offline` states that the copy is the latest.

A number of rotations in the data directory was considered and not built. A stale copy can reach the same number by its own rotations, and a node that refuses its only files at a start stops its replicas.

**Cost.** A script that rotates while no node answers needs the flag.

**Test.** `rotation_without_an_answering_node_needs_the_flag` in `crates/kuroshio/tests/operations/cluster_directory.rs`.
