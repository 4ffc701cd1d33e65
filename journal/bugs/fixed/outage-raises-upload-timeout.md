# A silent outage of S3 raised the upload timeout to 10 minutes

- **Found by** reading the code. `--follow` would wait that long after the recovery.
- **Cause.** Each timeout counted as a measurement of the bandwidth, as it must on a slow link.
- **Fix.** It counts only if the server then answers a small request.
- **Test.** `silent_outage_does_not_raise_the_timeout`.
