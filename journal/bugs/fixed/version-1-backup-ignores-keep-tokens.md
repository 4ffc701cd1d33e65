# `--keep-tokens` silently did nothing with a backup of format version 1

Found by model-run tests of backup and restore. The restore exited with 0, and the token got 403.

**Cause.** That version does not identify its source, so no token can be rebound.

**Fix.** The flag is refused before the restore begins if the backup has no tokens, and is not known to be of this cluster.

**Tests.** `flag_is_refused_if_it_can_keep_no_token`.
