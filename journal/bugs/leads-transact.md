# Leads on `transact` and the cache recipe

Model-run tests of the SDKs left these unproven. The tests are in `sdk/typescript/test/` and `crates/kuroshio-client/tests/sdk/`.

| Lead | Verdict |
|---|---|
| A run is repeated after `permission_denied` without a cancellation | Shown with a mock that commits and then denies. No real gateway was seen to do so: it confirms such a denial with the catalog. Both SDKs now cancel first, and repeat without a record only if the cancellation is denied too |
| A deletion shares the `disk_full` or `request_id_quota_exceeded` of a growing call | Shown with a mock, and fixed. The queue cancels the bundle, and repeats each run that only deletes in a bundle of its own |
| Waiting calls have no deadline | Shown: in an outage each waited for the failed turns of all earlier ones. A waiting call now reads once per total timeout, and fails with that read. A plain deadline would let a long queue fail calls on a healthy database |
| Deferrals are not counted | Shown and fixed: [transact-exceeds-run-limit](fixed/transact-exceeds-run-limit.md) |
| Without a cache, a call needs many runs | The cause was that waiting calls learned of overwritten keys only from the cache. Fixed with [transact-calls-fail-each-other](fixed/transact-calls-fail-each-other.md) |
| An edge runtime leaves the queue of an abandoned call for ever | True by reading. Each new call now sweeps one queue. No test measures that memory |
| Calls that push to a prefix and calls that list it commit once per round trip | Unchanged. It is a limit of speed: a run cannot see the key of a push |
| Two concurrent `followFeed` calls overwrite each other's sequence number | Shown with a delayed iterator, and fixed: each subscription has its own items |
