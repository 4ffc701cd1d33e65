# A region that failed during the first pass of `backup --all` stopped the scans of all others

Found by a model-run test of backup and restore. 1 of 15 sampled databases of the running regions could be restored.

**Cause.** A scan held its scan permit and its page permits while its reads were retried for 30 minutes.

**Fix.** While a listing lacks the head of a database, its scan holds no permit and starts no read. It keeps its position. Its pending reads are not cancelled, because on a saturated link each listing could
then undo the pages. The confirmation of a deletion releases its permit after 10 s. Fetches were already cancelled.

**Cost.** The pages that were pending at the start of an outage can exceed the limit of 64 when it ends.

**Tests.** The three tests of a backup in `backup_regions.rs` cut off or kill a region at the start, during the scans and while it follows.
