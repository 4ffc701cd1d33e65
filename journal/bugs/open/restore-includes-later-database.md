# `restore --all --time` includes a later database

A backup has no creation time of a database, only `absent_at_ms`: the time of the last listing without its name. `select_chain` therefore selects a database
for every T after that listing. The interval is 4 s with `--follow`, and the time between two runs without it.

If the database was still empty at its scan, it is restored empty. Otherwise T precedes its first point, so the command names it and exits with code 1.
No row from after T is restored, and the other databases are unaffected.

A fix needs the creation time in the catalog's record and in `DatabaseHead`. Omitting every such database instead would silently drop one that was created just before T.
