# A large read-only transaction could see one of two keys that expire together

Found by model-run tests of the clients, by reading the code. It was reproduced with mock gateways only.

**Cause.** A validation of more than 1,000 keys reads several snapshots, and searches the feed for changes between them. The feed shows
an expiry only when the key is removed. One part could see a key before its deadline, while a later part confirmed the cached absence of
a key that had been written with it, and had just expired.

**Fix.** In both SDKs, the run is discarded if the commit time of the last part has reached the deadline of an entry that it read.

**Tests.** `validation_in_several_parts_notices_an_expiry_that_the_feed_does_not_show_yet`, and its TypeScript counterpart.
