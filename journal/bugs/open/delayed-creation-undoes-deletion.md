# A delayed `PUT` creates a deleted database again

Found by a model-run test. `tests/known-issues/delayed-creation-undoes-deletion.py` shows it. No fix has been tried.

**Kind:** wrong answer.

**Promise:** A24, a deletion is final once it returns; the fault model includes delayed messages. Guarantees states the caveat.

**Trigger:** A client's creation is held, as by a stalled proxy. The client repeats it, and later deletes the database. The first copy arrives 2 s after the deletion's reply. An ordinary fault, with the first example of `api.md`.

**Expected and actual:** Expected that the name stays deleted. The copy gets 201, and `GET` returns an empty database. A `restore` under that name would then be refused. With `incarnation=0`, the copy gets 409.

**Repeats:** 3 of 3 runs; control 0 of 2.

**Cause** (read): `plan_recreation` in `kuroshio-catalog/src/database.rs` is reached without an incarnation. The gateway refuses such a request only for 1 s after the deletion.

**Fix:** Answer `incarnation_required` to a creation of a deleted name that names no incarnation. The SDKs already send it.
