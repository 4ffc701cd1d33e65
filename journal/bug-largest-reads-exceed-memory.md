# Reads of 64 MB beside a bulk load take a small node beyond `memory_mib`

**Open.** Found by model-run tests of the [fix for large reads](bug-large-reads-exceed-memory.md). `tests/known-issues/largest-reads-exceed-memory.py` shows it.

- **Symptom.** Nodes of 512 MiB with 9 data shards and 4 event loops peaked at 541 and 545 MiB in two runs, and at 351 with reads of 3 MB. With 3 shards and 1 loop they reached 511.
- **Cause.** A result counts as half of its budget at most, which on that node is 13 MiB at the gateway and 16 MiB at the replica. The replica holds two copies while it encodes one.
- **Possible fix.** Send a result between nodes in parts. Counting it whole would refuse a documented read on an idle node.
