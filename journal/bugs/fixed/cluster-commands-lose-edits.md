# Smaller faults of the `cluster` commands

Found by model-run tests of the operator's tools, and by reading.

| Fault | Fix | Test |
|---|---|---|
| Each command rebuilt `cluster.json`, without an added authority or `allow_plaintext` | Both are kept. A generated authority is recognized by its name, so a retired one is never kept | `rotation_keeps_an_added_authority_and_drops_the_old_one` |
| `confirm` succeeded silently before `finish`; a misspelled field of `cluster.json` was ignored | Warnings. `confirm` also serves to check a single step, and a later release may add fields | `confirmation_warns_of_an_unfinished_rotation_and_of_an_unknown_field` |
| An undistributed step of an earlier release, which recorded no hashes, could not be repeated | The state before `prepare` or `switch` is derived. That before `finish` is gone, so nodes also report a hash of their active secrets, and `finish` accepts a directory that has exactly those. Its files can revive no secret | `undistributed_step_of_an_earlier_release_can_be_repeated`, `undistributed_finish_of_an_earlier_release_can_be_repeated`, `finish_in_an_earlier_copy_of_the_directory_revives_no_secret` |
| A start silently loaded a certificate that a reload refuses | It logs a warning. A refusal would stop replicas for a wrong clock | `own_certificate_is_served_and_its_expiry_and_a_failed_reload_are_reported` |
| `show` omitted former members that still vote | It lists them as `departing:NAME` | None |
