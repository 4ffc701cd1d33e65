# A followed backup kept the settings of its start

Found by model-run tests of backup and restore. A restore had the quota, retention and placement from the start of `--follow`, and
so lost region survival.

**Cause.** The source was described once, and a change of the settings has no feed event.

**Fix.** The reader describes the source after it has read events. A change is stored as an immutable object before those events,
with the first point to which it applies. A restore takes the settings of its point.

**Tests.** `restore_has_the_settings_and_placement_of_its_point`.

**Costs and limits.** One description per extension. A change has no sequence number, so it applies from the start of the
extension that found it.
