# The end of a restore undid an acknowledged `db update`

Found by model-run tests of the operator's tools. An update of an incomplete database succeeded, and the source's settings replaced it.

**Cause.** The catalog accepted a change without the load's id.

**Fix.** It refuses that as `unavailable` until the load has ended.

**Tests.** `only_its_load_changes_the_settings_of_an_incomplete_database`.
