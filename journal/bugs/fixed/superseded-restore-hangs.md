# A superseded load retried silently

Found by model-run tests of open leads. A restore whose database was deleted and created again ran on for `--timeout-s`.

**Cause.** The shard refuses the bundles of an ended load as `unavailable`.

**Fix.** While a request is unanswered, the load describes the database every second, and fails once its id is gone. The refusal
stays retryable, because a leader gives it without a read barrier.

**Tests.** `load_finishes_after_a_move_and_fails_after_a_recreation`.
