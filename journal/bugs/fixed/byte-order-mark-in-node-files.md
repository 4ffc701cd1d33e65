# A byte-order mark or CRLF in a node's files broke its start, its certificate or `cluster confirm`

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** With a mark, `spec.json` and the PEM files were invalid, and `gateway.crt` served its second certificate. With CRLF, `cluster confirm` reported that the node had not loaded its files.
- **Cause:** The PEM parser skips a section whose first line has a mark, and the digest of the credentials hashed the raw text.
- **Fix:** Every JSON file may start with a mark. Every PEM file is normalized to the form that `init` writes before it is parsed or hashed, so the digests of earlier releases stay equal. The Rust SDK ignores marks in `authority_pem`.
- **Rejected:** Parsing and encoding with the `pem` crate, which ignores a truncated last section.
- **Test:** `files_with_a_byte_order_mark_and_crlf_equal_the_written_ones`.
