# The HPACK table of an idle connection retained up to 95 read buffers

Found by model-run tests of the gateway's memory reservations.

**Symptom.** 150 HTTP/2 connections without a token each sent 90 heads of 47 kB with an indexed `:authority`. A node of 512 MiB
reached 703. It now reaches 64, as without the indexing.

**Cause.** `h2` 0.4.21, its latest release, stores the value of an indexed `:authority`, `:scheme`, `:path` or `:protocol` as a slice of its
read buffer. The table of 4 KiB holds 95 such entries, and no budget counted their buffers.

**Fix.** The connection keeps those entries itself, in their encoded form and at most 16 KiB, and gives `h2` a literal without indexing
for each use (`pseudo_table.rs`). That needs no Huffman decoder, and all other fields stay indexed. One byte can now stand for a long
literal, so the added bytes count toward the input after which the connection yields.

**Cost.** Each head is copied three more times, and its indexed pseudo-headers are decoded again. Clients see no change.

| Rejected by reading | Reason |
|---|---|
| A table size of 0 | The decoder applies it only once the client sends a size update |
| Smaller frames | Small heads retain about 0.9 MiB per connection too |
| A reservation for the input of a connection, or for each such entry | It would close ordinary connections of clients that index every path |
| A patched copy of `h2` | 22,000 lines that would no longer get its security fixes |

**Tests.** `indexed_pseudo_headers_retain_no_read_buffers`, `no_form_of_a_pseudo_header_is_indexed` and
`requests_are_unchanged_with_any_indexing_and_framing`.
