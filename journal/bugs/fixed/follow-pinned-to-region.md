# A followed backup stayed with a lost region

Found by model-run tests of backup and restore. After the loss of the home region of a database that survived it, `--follow`
stalled until the feed was trimmed.

**Cause.** The command chose one region's gateways at its start.

**Fix.** `backup`, `restore`, `import` and `watch` share `Connection`. After 3 s without an answer it reads the cluster file again
and probes the regions on new connections. A request is sent again only if the first region that answers has changed, so a slow
link restarts no transfer. One client with the gateways of all regions would send most data across regions.

**Tests.** `followed_backup_and_watch_outlast_the_loss_of_their_region`.

**Costs and limits.** An idle `watch` polls every 1.5 s instead of every 20 s.
