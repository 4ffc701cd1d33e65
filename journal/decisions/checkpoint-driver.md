# The checkpoint driver and the fetcher

A third of the customer's data is in databases that fit on no machine. This entry covers the part of [partitions](../../docs/internals/partitions.md) outside the owner's pipeline.
All tests and figures are model-run.
