# An `admin` token of an earlier release repeated a string id in the successor

Found by a model-run test of the manual's caveats.

**Cause.** `46e4bfa` and `08ba9a9b` did not record that a token had created its own database again. After the upgrade, such a token implied the incarnation.

**Fix.** Below cluster version 8, authentication treats each name of an `admin` token with an incarnation above 0 as rebound. `finalize` stores that before it activates version 8,
from which new tokens imply their incarnation again.

**Rejected.** A migration at each start: it cannot tell new tokens from old ones, and leaves a gap just after the restart, when delayed retries arrive.

**Cost.** Plain HTTP and Deno KV clients of such a token must name the incarnation or get a new token, even if it never deleted anything.

**Test.** `admin_token_from_before_version_8_implies_no_later_incarnation`.
