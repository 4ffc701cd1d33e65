# After a rotation of the admin token, `backup --all --follow` ran on and stored no commit

Found by a model-run test.

**Cause.** A region search had given the new token to the connection of the listings, but not to those of the data. The reader treated every refusal of a fetch, a scan or a deletion check as an outage of that database.

**Fix.** A refusal that is not retryable ends the command, unless it concerns the identity of one database or the token's access to it, which the next listing resolves.

**Test.** `follower_ends_if_only_its_fetches_have_an_invalid_token`.
