# A gateway answers retries with `unavailable` behind unread large outcomes

- **Open.** Found by model-run tests of retries. Of 12 retries with outcomes of 4.8 MB whose replies were read only afterwards, 7 got `unavailable`.
- **Cause.** Unsent replies count toward their token's share of the memory, and an outcome that does not fit is discarded.
- **Not tried.** Waiting, as [the leader does](bug-retry-refused-as-overloaded.md). A client that reads its replies in order could then wait for memory that its later replies hold.
