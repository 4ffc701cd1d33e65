# `watchChanges` never caught up over a limited link

Found by model-run tests of the clients. Eight iterators on 10 Mbit/s downloaded 116 MB in 90 s and delivered no event.

**Cause.** The attempt timeout sent copies of a poll whose page was arriving, and the deadline then aborted all of them. Uploads, and the Rust SDK's
timeouts, also measured only the duration.

**Fix.** Polls of iterators and streams have no deadline while data arrives. Other calls keep theirs, and are not copied during a transfer until two
thirds of it have passed. TypeScript sees a download's chunks. Buffers hide an upload, so there it relies on `/readyz` and on the size of all its
uploads. Rust observes its socket, and the gateway reports the time that it waits for incomplete messages in `upload_ms`. The iterators then took 26 s
and 32 MB. In Rust, 32 MB at 5.6 Mbit/s took 47 s. In both SDKs, 8 commits of 1 MB at 4.8 Mbit/s took 13 s without a copy.

**Cost.** If only one gateway's link is slow, a large call leaves it after 20 s instead of 2 s, and a page of a stream does not leave it while data
arrives.

**Test.** "a page that arrives for longer than the total timeout is requested once", "only a large request may take longer than the attempt timeout on
a ready gateway", and `dispatcher/transfer_tests.rs`.
