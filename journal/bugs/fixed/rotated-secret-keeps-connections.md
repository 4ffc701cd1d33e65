# The connections of a replaced secret stayed protected

Found by model-run tests of the guards.

**Symptom.** Clients without a token evicted all 20 connections of the new secret, while 597 of the old one stayed open.

**Cause.** A connection was protected for its whole life, under the token's id.

**Fix.** Connections are grouped by secret. When a share or the table is full and a token has changed, the groups of invalid secrets become evictable. A connection that
goes on with a valid secret moves to that group. The shares of memory are also per secret now.

**Test.** `replaced_secret_protects_no_connection`.
