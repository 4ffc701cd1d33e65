# A feed filter within the documented limits is refused over HTTP, with an empty reply

Found by a model-run test. A filter of 1,000 keys with 46,000 bytes got 414 or 431 without a body.

**Cause.** HTTP carried the filter only in the query string, as percent-encoded JSON, and a request head has at most 64 KiB.

**Fix.** `POST /v1/databases/NAME/changes` takes the keys and prefixes in its body, for polls and event streams.

**Cost.** A new route, which a node of an earlier release answers with 405.

**Test.** `filter_in_a_body_may_exceed_the_limit_of_a_request_head`.
