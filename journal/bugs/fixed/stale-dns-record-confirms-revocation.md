# A replaced machine confirmed a revocation through a stale DNS record

- **Found by** a model-run test on real processes.
- **Symptom.** A stale DNS record resolved to a replaced machine that ran again. A revocation answered 200 although the cut-off successor still accepted the token.
- **Cause.** The probe and the connector trust the first address that answers.
- **Fix and test.** Those of [the hidden successor](replaced-machine-hides-successor.md).
