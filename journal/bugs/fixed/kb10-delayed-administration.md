# A delayed `PUT` changed the next database, and a delayed rotation replaced the next secret

Found by model-run tests of the known issues.

**Symptom.** Both requests waited at a paused gateway while their retries succeeded. When it resumed, a new database got the old quota, and the retry's secret got 401.

**Cause.** An absent `revision` or `issued_at_ms` matched any record.

**Fix.** [The rule for delayed commits](kb9-string-id-after-recreation.md), with its limits, also covers `PUT`, bulk creation, moves and rotations.
A delayed creation therefore does not undo a deletion either.

**Rejected.** Requiring both fields is exact, but breaks every program that uses the documented plain forms.

**Cost.** Every rotation takes 1 s more.

**Tests.** `gateway_refuses_the_changes_that_it_reads_together_with_a_deletion`, `delayed_creation_does_not_undo_a_deletion`, `delayed_rotation_keeps_the_secret_of_its_retry`.

**Replaced.** A copy that arrived after that second still changed the successor. [Incarnations](../../decisions/incarnations.md) close that, and only a token's first rotation may omit `issued_at_ms`.
