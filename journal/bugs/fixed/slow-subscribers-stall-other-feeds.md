# Subscribers that stop reading stall another tenant's feed and end its read replica

Found by a model-run test.

- **Symptom.** 300 event streams of a database with events of 100 kB stopped reading. On that node of 512 MiB, another database's event of 150 kB was not delivered within 15 s, and its read replica ended.
- **Cause.** Each stalled stream held a page for up to 60 s. The node's own polls used the same budget, and a page above 128 KiB needed memory below the bulk limit.
- **Fix.** The node's polls and relays have their own budget. A page of one event may use all free memory of the streams. A stream whose client accepts nothing for 2 s is ended, if its token then
  has no room for a full page (`stall_monitor.rs`). Each page is judged once, so on a slow link the streams that remain complete their pages.
- **Result.** The event arrived after 9 ms, and after 505 ms if all streams shared one token. The read replica stayed. One run each.
- **Cost.** The streams' share fell from 4% to 2%. A paused consumer can lose its stream after 2 to 4 s instead of 60 s, and resumes from its position. The streams of the same token can wait that long.
- **Changed tests.** The tests of the streams' bounds in `memory.rs` and `shares.rs` need unread pages to stay, so their gateways have a long `stream_stall_timeout`. Their assertions are unchanged.
- **Regression tests.** `pages_of_other_tokens_delay_no_large_event`, `unread_streams_of_every_protocol_end_only_while_their_memory_is_needed` and `unread_http1_stream_ends_while_its_memory_is_needed`.
