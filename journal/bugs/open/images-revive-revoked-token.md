# A region on machine images accepts a token whose revocation answered 200

Found by a model-run comparison of the manual's pages. `tests/known-issues/images-revive-revoked-token.py` shows it.

- **Symptom.** All nodes of one region start on images from before the revocation, while the other region is down. A strong read with the token succeeds, until the other region returns.
  The API promises that no node serves the token, not even one that is restored from an image.
- **Cause.** A fence is a commit of each shard. Voters that all start on images [resume without their remote watermark](../../decisions/remote-watermarks.md#who-waits) after about 5 s, so they lose it like any
  other commit. They then pass the token's requests and grant leases. This is outside the fault model, which covers old disks on a minority.
- **Fixed if a third region answers.** A node now [merges its fences](../fixed/images-ignore-fences-of-third-region.md) before the shards resume.
- **No rule can tell the cases apart while no other region answers.** Take the images while the region is stopped, and stop the other regions. In one run the region then starts. In another it first runs, confirms the revocation, and is restored.
  All reachable disks, packets and clocks are equal, and the first run must accept the token, because known tokens work without the catalog, also after a restart.
- **Rejected.** Refusing tokens until another region answers stops every application of a region that loses power during a partition. The length of the downtime excludes a revocation only below 6 s.
  Inode numbers show a copy of the files, but not an image of the disk. `expires_at_ms` bounds the exposure.
