# Every 404 of an S3 endpoint counted as a missing object

Found by model-run tests of the operator's tools. A proxy's page ended a follower, made a restore call an intact backup damaged, and once ended a restore early.

**Cause.** The body of a 404 was ignored.

**Fix.** An object is absent only if the body is empty or has `NoSuchKey`. Any other 404 is retried, unless it is the first reply, as for a wrong bucket name.

**Limits.** An outage with empty 404 replies still looked like missing objects, until [a later fix](empty-404-ends-restore-early.md).

**Tests.** `page_of_a_proxy_with_status_404_is_not_a_missing_object`.
