# `cluster add-region` said that one node suffices for databases

**Found by** a model-run user. The manual and the error of `db create` correctly say 2.

**Cause.** The message predates the rule that a shard needs two voters. No other message states that count.

**Test.** `added_region_hosts_databases_and_completes_region_survival` compares the message with the refusal that one node gives.
