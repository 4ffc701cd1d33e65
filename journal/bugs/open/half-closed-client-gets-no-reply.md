# A half-closed HTTP/1.1 client gets no reply, although its commit takes effect

Found by a model-run test. `tests/known-issues/half-closed-client-gets-no-reply.py` shows it. No fix has been tried.

**Cause.** `connection/http1.rs:82` keeps `hyper`'s default `half_close(false)`, with which EOF after a complete request ends the connection (`mid_message_detect_eof`).

**Result.** 20 commits followed by `shutdown(SHUT_WR)` got no reply; 19 and 20 took effect (two runs). `--control` got 20 replies. HTTP/1.0 behaves the same.
`docs/api.md` does not mention it. A retry under the same id is safe.

**Options.** Document it. `half_close(true)` would also hide the disconnects that now cancel reads and feed polls (`docs/network.md`).
