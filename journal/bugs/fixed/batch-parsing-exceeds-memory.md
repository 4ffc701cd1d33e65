# Parsed batches of multi-key reads take a node beyond `memory_mib`

Found by a model-run test of access and limits.

- **Symptom.** 64 callers sent batches of 1 MiB whose lines read 1,000 short keys each. A node of 1,024 MiB went from 350 MiB to over 1,100. Commits with 8 MiB of patch operations did the same.
- **Cause.** Only the text was reserved, and a key of 4 bytes took about 100 once parsed. Every admitted body had its own parsing thread, and the totals of a bundle were tested only afterwards.
- **Fix.** The parser reports each list element, each masked copy and the growth of canonical JSON to a meter, which reserves them among the open requests (`service/parsing.rs`). All JSON routes
  use it, on the threads of `convert_result`. A call of a batch keeps its part until the exchange takes it, and an exchange reserves the lists of a read before it resolves the name, also for gRPC.
  A bundle is validated as soon as its mutations have twice the permitted size. A key keeps no spare capacity.
- **Failed attempt.** Releasing the memory of the whole batch before the exchange left 17 MB unreserved while the event loop planned the calls. Keeping the reservation of a parsed bulk
  creation counted its definitions twice, so a node of 512 MiB refused 30,000 of them (`small_gateway_admits_a_bulk_creation_of_half_its_memory`).
- **Result.** The node stayed at the 380 to 420 MiB of its caches, and answered 6,145 reads instead of 1,466. With a reservation that grew in equal steps, concurrent parsers failed together and only 6 batches
  were accepted, so it now doubles. No test covers that rate.
- **Cost.** A large body can get `overloaded` while it is parsed. As for every buffer, at most half of the share is reserved for one body: the test still sees up to 10 MB beyond the reservations.
- **Regression test.** `parsed_bodies_are_reserved_on_every_route`, which counts allocations.
