# The last extension of a follower with a long `--interval-ms` failed

Found by a new test with an interval of 1 hour. After SIGTERM, a database needed a new scan, and the follower failed after 120 s.

**Cause.** The last extension started one pass at once, and the next only after the interval.

**Fix.** An awaited extension limits the interval to 4 s.

**Test.** `follower_has_the_points_of_a_feed_that_is_trimmed_between_its_passes`, which must stop its follower before its expected failure.
