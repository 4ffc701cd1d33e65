# After a commit while a majority's clocks were ahead, nothing in that database expires until real time catches up

**Open.** Found by model-run tests. It remains after the fix named below. `tests/known-issues/keys-outlive-corrected-clocks.py` shows it.

- **Cause:** commit times never decrease, and deadlines count from them.
- [The refusal of new ids](bug-corrected-clocks-refuse-commits.md) is fixed, unless the fault outlasted `request_retention_ms`. The rest needs a change of the format.
