# An earlier command line restored committed ids as rejected

Found by model-run tests of backup and restore. After a restore by the command line of `46e4bfa` into a current cluster, a committed string id was `not_committed`.

**Cause.** That program takes every exported value but the number 1 for a rejection, and the cluster accepted its substitute bundles.

**Fix.** The sequencer refuses a substitute bundle as `conflict`, so that program fails and deletes its incomplete database.

**Costs and limits.** An earlier command line cannot restore request ids any more. A database that it has restored into a cluster of `3fea47d4` cannot be recognized, and must be restored again.

**Tests.** `load_refuses_the_substitute_bundles_of_earlier_command_lines`.
