# A replaced machine confirms a revocation through a peer that never reached its successor

**Open.** It is the remainder of [this bug](../fixed/replaced-machine-accepted-without-dns.md). Found by reading that fix, and shown by a model-run test:
`tests/known-issues/replaced-machine-hides-successor.py`.

- **Symptom.** A paused machine is replaced. One peer cannot connect to the successor, and the other loses its link later. The old machine resumes, and a revocation
  answers 200. The successor still serves `/metrics` to the token. If the old machine stays paused, the revocation answers 202.
- **Cause.** A peer probes a node's address only for a process that is new to it, so it still accepts the old one.
- **Why it stays.** No fix has been tried. Powering the old machine off before the replacement avoids the case.
