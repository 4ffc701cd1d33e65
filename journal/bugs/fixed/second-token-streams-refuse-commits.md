# Another token's idle streams excluded a token's commits

Found by model-run tests of the clients.

**Symptom.** With 3,400 idle streams of one token and 1,377 of another on a node of 512 MiB, 19 of the first token's 20 commits got 429.

**Cause.** Streams left a tenth of the budget of open requests by their own token's share. That of a larger holder was already 0.

**Fix.** Event streams, watches and feed polls have a budget of their own, `feed_requests`.

**Rejected.** With a separate holder for each token's streams, they would still fill the limit of bulk reservations.

**Cost.** The budget takes 4% of the divided memory, at least 32 MiB, from the margin for fragmentation.

**Test.** `idle_streams_of_several_tokens_exclude_no_commit`.
