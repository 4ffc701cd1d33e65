# After a commit while a majority's clocks were ahead, nothing in that database expires until real time catches up

**Open.** Found by model-run tests. It remains after the fix named below. `tests/known-issues/keys-outlive-corrected-clocks.py` shows it.

- **Cause:** commit times never decrease, and deadlines count from them.
- [The refusal of new ids](bug-corrected-clocks-refuse-commits.md) is fixed, unless the fault outlasted `request_retention_ms`. The rest needs a change of the format.

No design was found that keeps the other promises. These were only reasoned about:

| Option | Why not |
|---|---|
| Lower the commit time | Commit times would decrease, and a key that was absent but not yet removed would reappear |
| Count new TTLs from the real time | The deadline is then before the commit time, so the key is absent at once |
| Advance the commit time with a stored offset | It stays ahead for ever, and passes absolute deadlines, such as those of Deno's `expireIn`, early by that offset |
