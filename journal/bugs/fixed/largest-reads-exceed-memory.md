# Reads of 64 MB beside a bulk load took a small node beyond `memory_mib`

Found by model-run tests of the [fix for large reads](large-reads-exceed-memory.md).

- **Symptom.** Nodes of 512 MiB with 9 data shards and 4 event loops peaked at 517 to 545 MiB, and at 351 with reads of 3 MB. They now reach 438 to 451.
- **Cause.** A replica counts one result, but allocated it three times: as rows, as their encoding, and as the message to the gateway or the local gateway's copy.
- **Fix.** Above 8 MiB, the entries of point keys are encoded as they are read. `ShardReply::DoneInPlace` carries that buffer beside its reservation,
  so the header of the message is inserted in place, and a local gateway decodes it in place. An ingress also reuses the buffer of a large result.
- **What remains.** A result counts as half of its budget at most, because an idle node must accept a documented read. The unpaged ranges of KV Connect are still copied at the replica.
- **Tests.** `read_of_many_large_values_returns_a_reserved_buffer_that_needs_no_copy` and `largest_result_becomes_a_message_in_its_own_buffer`.
