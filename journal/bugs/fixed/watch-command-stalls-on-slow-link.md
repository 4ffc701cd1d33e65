# `kuroshio watch` never delivers a backlog on a slow link, and prints no error

Found by a model-run test. `kuroshio watch` with a backlog of 2 MB on a link of 40,000 B/s printed nothing in 130 s.

**Cause.** It requested the whole backlog as one page, discarded it at the timeout of 30 s, and requested it again.

**Fix.** The event limit starts at 1, and grows fourfold after each full page that took under 3 s. A timeout resets it, and prints a notice. The backlog then arrived in 51 s.

**Cost.** A large backlog takes up to nine more round trips. A single event that needs longer than `--timeout-s` still fails, with a notice.

**Test.** `page_limit_grows_only_with_a_backlog_and_within_the_speed_of_the_link`.
