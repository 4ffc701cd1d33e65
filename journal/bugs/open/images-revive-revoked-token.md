# A region on machine images accepts a token whose revocation answered 200

Found by a model-run comparison of the manual's pages. `tests/known-issues/images-revive-revoked-token.py` shows it.

- **Symptom.** All nodes of one region start on images from before the revocation, while the other region is down. A strong read with the token succeeds, until the other region returns.
  The API promises that no node serves the token, not even one that is restored from an image.
- **Cause.** A fence is a commit of each shard. Voters that all start on images [resume without their remote watermark](../../decisions/remote-watermarks.md#who-waits) after about 5 s, so they lose it like any
  other commit. They then pass the token's requests and grant leases. This is outside the fault model, which covers old disks on a minority.
- **Not fixed.** Nothing was built. The region has the same inputs after an ordinary power loss. Refusing tokens until another region answers would close this case, but existing databases would then
  not work without the catalog after a restart. `expires_at_ms` bounds the exposure.
