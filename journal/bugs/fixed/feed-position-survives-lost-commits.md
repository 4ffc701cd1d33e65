# After a loss of commits, a feed position skipped the events that replace the lost ones

Found by reading the code for [a loss of commits](../../decisions/lost-history.md).

- **Cause.** A position is a bare sequence number, and the shard issued the lost numbers again.
- **Fix.** A position [names its history](../../decisions/named-histories.md).
- **For bare numbers,** a replica that continues without a known commit, or without a quorum, adds 2^32 to its term. So the term counts the accepted losses, and needs no entry or message.
  A descriptor holds the count that its database has seen. One that is behind skips 2^32 numbers and trims its feed, before any other batch and without waiting for a commit.
- **Tests.** `feed_refuses_a_lost_position_after_a_start_on_machine_images`, `feed_refuses_a_position_of_the_history_whose_loss_is_accepted`, the pipeline's `accepted_losses.rs`, and `assert_resumed_after_gap` in the simulator.
- **Cost.** Every database of such a shard loses its retained events and needs a new backup location, even if it lost no commit. Its descriptors have version 5.
  Five fault tests of that override now allow the gap in their history, and still require every commit.

| Holder of a position | After the skip |
|---|---|
| A poll, an event stream, an SDK's iterator | `feed_trimmed` |
| A Deno KV watch | Its stream ends, so the client reconnects and reads again |
| A backup | It refuses to extend the location |
| A move | The source skips before its seal. The target counts only its own losses from the start of the import, so no other move has a gap |

## What remains

Without the command, the nodes have the state of a correct earlier run: images of whole machines equal a restart, and data directories without watermarks equal the first
start after the upgrade, or after a replacement of the system disks. That run must keep its feed and its gapless numbers, and its consumer sends the same request as one of
the lost history. So a consumer that stores bare numbers still skips events.

The skip is relative to the resumed number. So it does not cover a lost history that had jumped further, by a restore under a deleted name, or a lost import that its
still sealed source repeats.
