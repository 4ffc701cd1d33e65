# `backup` did not retry after the retirement of the first region

Found by model-run tests of the operator's tools. While the nodes restarted, it failed at once with "gateway_urls is empty".

**Cause.** The cluster file keeps a retired region, whose invalid configuration gave the first error.

**Fix.** The command line omits regions without nodes.

**Tests.** `backup_waits_for_a_cluster_whose_first_region_is_retired`.
