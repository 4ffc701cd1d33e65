# Reads of 64 MB take a small node beyond `memory_mib`

- **Open.** Found by model-run tests of the exceptions to `memory_mib`. Concurrent reads of 1,000 values of 64 kB took a node of 512 MiB to 596 and 621 MiB.
  Its 19 replicas and 850 connections alone took it to 258 MiB.
- **Cause (by reading).** A result counts as half of its budget at most, and the replica, the transport and the gateway each hold one or two copies.
- **Not tried.** Sending such a result in parts.
