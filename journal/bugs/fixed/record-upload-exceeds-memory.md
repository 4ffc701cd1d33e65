# One record upload of 5 KB takes two nodes to two to four times `memory_mib`

Found by a model-run test of access and limits.

- **Symptom.** An upload named one stored chunk 98 times, and the joined bytes encoded 25,700,000 empty results. It committed, two nodes with `memory_mib = 512` peaked at 1,100 to
  2,070 MiB, and other tenants waited for 4 to 7 s.
- **Cause.** The shard's loop joined and decoded the chunks without a reservation, and the validation checked no count or size.
- **Fix.** A repeated chunk is rejected. Decoding stops after 528 KB of tags, lengths and numbers, which bounds the elements before their allocation. The outcome must then be within
  the limits of a bundle. An upload above 16 KiB reserves its memory from the expansion budget before its chunks are fetched, and is decoded in a job. The nodes peak at 73 MiB.
- **Rejected alternative.** A limit of 8 MiB for the joined chunks. Releases up to `08ba9a9b` did not limit failed checks, so a backup can hold a real record of 26 MB.
- **Limit.** A record that such an upload has already stored stays until its database is deleted, and a restore refuses it.
- **Regression tests.** `record_uploads.rs`.
