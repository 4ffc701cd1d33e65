# A distant subscriber that is behind a busy feed never catches up

Found by a model-run review of the [feed relays](../../decisions/feed-relays.md#limits). `tests/known-issues/distant-subscriber-never-catches-up.py` shows it. No fix has been tried.

- **Seen.** With a round trip of 600 ms and a feed of 3.6 MB/s, a stream's lag grew from 100 to 201 events in 30 s. In the home region it fell to 1.
- **Cause.** A subscriber that its node's window has passed reads one page per round trip.
- **Possible fix.** Keep several pages in flight. A relay that is steadily late is not replaced either; the test does not show that.
