# Two shards forwarded a database to each other

- **Found by:** a model-run test of the known caveats, on real processes.
- **Symptom:** The home resumed from between a departure and a return. Every request and command timed out, and `status` was healthy.
- **Cause:** The cycle was detected, but nothing reported or ended it.
- **Fix:** Its first pointer is removed if it has not changed meanwhile, which excludes concurrent moves. The database is then missing, so `status` names it, and `db create` and `db delete` work.
- **Test:** `database_is_missing_if_its_shards_forward_it_to_each_other`.
