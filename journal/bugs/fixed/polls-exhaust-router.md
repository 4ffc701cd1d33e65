# A read token with several databases filled a node's router

- **Found by** model-run tests of the guards.
- **Cause.** A waiting poll reserved nothing in its token's share, and each database could take two thirds of the router's free memory.
- **Fix.** [Every open request is reserved](unreserved-stream-memory.md), with 5 KiB and its headers. By calculation, one token's
  polls then fill under half of the router.
- **Test.** `header_lists_count_toward_the_share_of_their_token`.
