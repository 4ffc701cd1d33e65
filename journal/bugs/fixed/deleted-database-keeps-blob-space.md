# A deleted database with large values kept over half of its space

- **Found by** a model-run test.
- **Symptom.** Of a deleted database with 11% of the node's data, 172 of 294 MiB were still used after 150 s.
- **Cause.** One collection rewrites at most 1 GiB or an eighth of the blob files. The next one compared the remaining deleted bytes with all live bytes, and found less than a tenth.
- **Fix.** A collection that deleted ranges justify begins a series, which continues up to the file that was then the newest. That number is stored under a key that earlier releases ignore, so the
  series survives a restart. It is not paced, because its first step lifts the disk above the reserve.
- **Cost.** The log's syncs compete with that rewrite, as they do with the history's after a deletion.
- **Test.** `deleted_range_leaves_the_disk_in_several_collections_and_across_restarts`.
