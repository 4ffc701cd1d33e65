# A repeated `restore --keep-tokens` dropped the tokens that were newer than the backup

Found by a model-run test of the operator's tools. They got 403 after an interrupted or failed first run.

**Cause.** The evidence for such a token is the source's tombstone, which the first copy replaced. Tokens were bound only at the end of a run.

**Fix.** With that evidence, they are bound right after the creation too. Each then records its source.

**Replaced.** A run that was killed between the creation and that binding still lost the evidence. [The catalog now keeps it](imported-token-reaches-copy-of-lost-database.md), and the early binding is gone.

**Test.** `repeated_restore_keeps_a_token_that_is_newer_than_the_backup`.
