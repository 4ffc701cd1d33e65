# A burst beyond a gateway's memory share is refused

**Open.** Found by a model-run comparison of the manual's pages. `tests/known-issues/burst-beyond-gateway-memory.py` shows it.

- **Cause.** A gateway refuses the calls that it has read and cannot hold. The SDKs retry them, and other clients see `overloaded`.
- **Possible fix.** Stop reading until memory is free. It was not built, because one connection carries the calls of many databases, which a stalled one would then block.
