# Concurrent bulk creations of one token took all database names

- **Found by** model-run tests of [the share of names](bulk-creations-exceed-memory.md), which no release had. Five creations of 25,000 took a token from 100,000 to 225,000 of 200,000 names.
- **Cause.** Each call checked the share once, before any of them had written a name.
- **Fix.** A call checks its remaining names before each group of 10,000. [Groups that start together](simultaneous-creations-exceed-name-share.md) needed a further fix.
- **Test.** `bulk_creation_stops_once_concurrent_creations_have_used_its_share`.
- **Cost.** Near the limit, one scan of the copy per group. A call that gets 403 may have created its earlier groups.
