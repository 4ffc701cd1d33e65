# Compressed header lists took over 2 GiB without a token

Found by model-run tests of the guards.

**Symptom.** One connection sent 16,000 requests with an unknown token and 1,800 headers of 1 byte each in HPACK form.

**Cause.** Each decoded head took 140 KiB while it waited for the catalog, and nothing was reserved before authentication.

**Fix.** A head counts at its decoded size, [before the next one is decoded](anonymous-http2-streams-memory.md).

**Test.** `header_lists_without_a_valid_token_have_their_own_budget`.
