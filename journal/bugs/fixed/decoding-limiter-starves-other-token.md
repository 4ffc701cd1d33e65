# One token's large bodies delay another token in the decoding limiter

Found by a model-run test: with one event loop saturated by one token's large bodies, another token's bodies above 1 KiB waited very long.

- **Repetition.** The long waits did not repeat. Beside 30 to 1,500 HTTP/1.1 connections with bodies of 60 to 900 kB, the other token's
  bodies of 2 and 60 kB took at most 47 ms at the median, and 245 ms at worst.
- **Known part of the cause.** A body of up to 256 KiB counts as 64 KiB, so its token decodes four times as much between two polls of the sockets.
  The other token's permits return only after such a poll.
- **Fix.** A body holds its permits for one poll per 64 KiB, so all tokens decode at the same rate. No run shows whether that removes the waits that never repeated.
- **Test.** `token_with_large_bodies_decodes_no_more_than_another`.
