# After an accepted loss of commits, a feed position skips the events that replace the lost ones

**Open.** Found by reading the code for [a loss of commits](lost-history.md). `tests/known-issues/feed-position-survives-lost-commits.py` shows it.

**Cause.** A position is a bare sequence number, and the shard issues the lost numbers again. A request from the lost history then equals a valid one.

| Option | Reason against it; none was built |
|---|---|
| Skip sequence numbers, as the catalog does | The shard does not know which databases lost commits. All of them would lose their feeds and backup chains |
| Refuse the positions after the point of resumption | They are also those of every correct consumer |
| Add the term to a position | It changes `after` and `next_after` in every interface, and stored positions lack it |

The new events have [other versionstamps](bug-resumed-shard-repeats-versionstamps.md), so a consumer can detect the loss by reading its last event again.
