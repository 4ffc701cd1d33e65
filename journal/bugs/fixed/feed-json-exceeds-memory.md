# Two readers of one feed event took a gateway to 935 MiB of 512

Found by model-run tests of the clients.

**Symptom.** A poll and an event stream each held the JSON text of a `delete_range` of 10,000 keys with 2,000 small bigints each.

**Cause.** The 20 MB of keys have a text of 300 MB. The event cached it, each reader copied it, and a buffer counts as at most half of its budget.

**Fix.** An event caches no text if it exceeds a page, or if the text exceeds twice its reservation. A page with such an event is formatted in
parts of 32 KiB, as the client reads them (`http/page_text.rs`).

**Cost.** Each subscriber formats such a page itself, and the reply to a poll then has no `Content-Length`.

**Tests.** `unread_page_holds_only_a_part_of_its_text`, `parts_form_the_same_events_in_a_poll_and_in_a_stream`.
