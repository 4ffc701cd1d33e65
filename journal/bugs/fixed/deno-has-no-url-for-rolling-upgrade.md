# No Deno KV URL of a recreated name worked on both programs of an upgrade

Found by a model-run test of the rolling upgrade, before any release.

**Cause.** An upgraded node [required the incarnation in the URL](kn9-deno-rebinds-to-recreated-database.md) at once, and `3fea47d4` answers the exchange at that URL with 404.

**Fix.** Below cluster version 8, the exchange at `/kv/NAME` names the current incarnation, as in `3fea47d4`. The operator upgrades, changes the URL, and finalizes.

**Cost.** Until the finalization, a re-sent write of such a client can follow a recreation, as before.

**Test.** `kv_url_without_an_incarnation_reaches_a_recreated_name_until_the_finalization`.
