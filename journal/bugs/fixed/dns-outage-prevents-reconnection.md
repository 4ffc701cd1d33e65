# While DNS failed, a region did not resume after a partition of 5 s

- **Found by** model-run tests of the operator's tools.
- **Cause, fix and test** are those of [large messages](dns-outage-blocks-large-messages.md).
