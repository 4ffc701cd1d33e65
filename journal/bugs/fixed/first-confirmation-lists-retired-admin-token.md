# A first `token confirm` on a node that had missed `finish` kept a retired admin token in the list

- **Found by** a model-run test, before any release.
- **Symptom.** After a successful `cluster confirm`, an image still revived the token that `08ba9a9b` had retired.
- **Cause, fix and test.** Those of [the lockout](confirmation-on-image-locks-out-admin.md).
