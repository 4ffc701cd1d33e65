# Reads of 64 MB took a small node beyond `memory_mib`

Found by model-run tests of the exceptions to `memory_mib`.

- **Symptom.** Concurrent reads of 1,000 values of 64 kB took a node of 512 MiB with 19 replicas and 850 connections to 592 to 621 MiB. It now reaches 440 to 473.
- **Cause.** The gateway held the received result, its decoded copy and its JSON text, whose buffer grew by doubling. Each HTTP/1.1 connection kept 64 KiB after an upload.
- **Fix.** A large result is decoded in place, and its text is formatted as the client reads it, also in a batch. That gave 484 to 511.
  HTTP/1.1 input is read 16 KiB at a time, which gave the rest.
- **Failed attempt.** Releasing freed memory every 10 ms did not lower the peak.
- **Cost.** Such a reply has no `Content-Length`, and a large upload takes more system calls.
- **gRPC and KV Connect** replies are encoded in parts too. With full caches and 800 connections, the highest peak fell from 551 MiB to
  484 for gRPC (3 runs each), and from 570 to 449 for JSON values in KV Connect (1 run). Each value is converted twice, first for the
  length. On a loaded machine, gRPC completed 15 to 38% fewer such reads, and KV Connect 47% fewer.
- **The replica's copies** were [a separate bug](largest-reads-exceed-memory.md).
- **Tests.** `large_read_is_formatted_in_parts_that_form_the_same_reply` and `large_read_is_encoded_in_parts_for_grpc_and_kv_connect`.
