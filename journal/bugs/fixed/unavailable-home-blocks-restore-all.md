# One database whose home region was down kept all others of `restore --all` incomplete

Found by a model-run test of backup and restore. They finished only after `--timeout-s`.

**Cause.** A group sent its events in order through channels of capacity 1. The unavailable database also kept its group's slot and its snapshot memory.

**Fix.** A database is stalled if it has a pending request and has had no answer for 10 s. It then leaves the group's pass over the feed objects, and continues at its position in a later one.
It releases its snapshot memory, and a group with only stalled databases releases its slot. At most 2,048 restores of one placement are unfinished, which limits the repeated requests.

**Costs.** Each group with a stalled database takes 10 s longer, and reads its feed objects again. Later fixes cover [that limit](stalled-restores-block-placement.md) and [the memory](outages-grow-restore-memory.md).

**Tests.** The three tests of a restore in `backup_regions.rs`, and `permit_is_released_only_while_no_request_is_answered`.
