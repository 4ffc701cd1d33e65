# The HPACK table of an idle connection retains up to 95 read buffers

**Open.** Found by model-run tests of the gateway's memory reservations.

**Symptom.** 150 HTTP/2 connections without a token each sent 90 heads of 47 kB with an indexed `:authority`. A node of 512 MiB
reached 703. Without the indexing it reached 65.

**Cause.** `h2` 0.4.21 stores the value of an indexed `:authority`, `:scheme`, `:path` or `:protocol` as a slice of its read buffer.
The table of 4 KiB holds 95 such entries, and no budget counts their buffers. The fix is a copy of those values in the HPACK decoder of `h2`.

| Rejected by reading | Reason |
|---|---|
| A table size of 0 | The decoder applies it only once the client sends a size update |
| Smaller frames | Small heads retain about 0.9 MiB per connection too |
| A reservation for the input of a connection | It would close ordinary long-lived connections |
