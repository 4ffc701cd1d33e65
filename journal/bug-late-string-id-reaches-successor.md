# A retry under a string id that reaches the cluster only after its database was deleted and created again executes in the new one

**Open.** Found by model-run tests. It remains after the fix named below. `tests/known-issues/late-string-id-reaches-successor.py` shows it.

- **Cause:** such a retry is identical to a new request for the new database, which may use any string id. A UUIDv7 or a token of one name prevents it.
- A `PUT` or move without `revision` has the same limit. [Copies that the cluster itself delayed](bug-kb9-string-id-after-recreation.md) are fenced.
