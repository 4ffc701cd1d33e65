# Three lagging `kv.watch` consumers blocked every KV call of a Deno process

Found by model-run tests of the clients. After about 430 updates of 4 KB, `get` and `set` hung for 60 s and threw.

**Cause.** Deno uses one HTTP/2 connection with a window of 5 MiB, and returns window only for frames that a consumer has read.

**Fix.** `SendWindow` follows the connection's window. Watches leave a quarter of it to replies. If they still wait 500 ms after a PING has confirmed
all output, the connection gets a GOAWAY and its watches end cleanly. Watches that are read continue on a new connection. Two designs were rejected by
reading. Ending each watch after a fixed size punishes healthy ones, because Deno never resets a watch's backoff, which reaches 8 to 13 s after 12
reconnections. Pausing only the lagging watches needs a signal that does not exist: a stream's first window update comes after 700 KB.

**Cost.** Beside 20 or 200 lagging watches, the longest gap of a healthy one was 0.7 to 1.3 s. Each retirement counts toward its backoff. A lagging
consumer still gets the buffered frames, which the local store would coalesce.

**Test.** `only_unread_watches_retire_their_connection_and_they_block_no_reply`.
