# On Deno, a commit that ended as `rate_limited` could still apply

Found by a model-run test of the clients.

**Effect.** A reused connection was reset while its commit was delayed, and the database refused the later copies. The call reported no effect, and the first copy then committed.

**Cause.** Deno's `fetch` re-sends a `POST` when a reused connection closes. The SDK counted one attempt and one refusal.

**Fix.** On Deno the body is a `Blob`, which `fetch` streams and cannot repeat. The SDK sees the reset, counts that attempt, and ends as `unavailable`.

**Rejected.** Cancelling the id would forbid the documented retry under it. Never trusting a refusal on Deno would hide every overload.

The copies of an HTTP proxy were [fixed later](proxy-copy-applies-after-refusal.md).

**Cost.** A custom `fetch` receives a `Blob` on Deno. The speed was not measured.

**Test.** "a reset commit is not rate_limited" runs on Node.js, Deno, Bun and workerd. Without the fix, both Deno cases fail.
