# Parsed batches of multi-key reads take a node beyond `memory_mib`

Found by a model-run test. `tests/known-issues/batch-parsing-exceeds-memory.py` shows it. No fix has been tried.

**Kind:** other promise (memory).

**Promise:** C44, "Resident memory stays within `memory_mib`, each kind of work within its listed share"; the gateway's requests have 8%. The batches are within A16 and A19.

**Trigger:** plain heavy use, without a fault. 64 callers of one token send batches of 1 MiB, whose lines read 1,000 short keys each. The node has 1,024 MiB, and holds 200 MB of data.

**Expected and actual:** at most 1,024 MiB. The node goes from 350 MiB to over 1,100 MiB, although the token's share is about 44 MiB. Batches of the same size with long keys stay far below.

**Repeats:** 3 of 3, with 1,105 to 1,260 MiB; control 0 of 1, with 364 MiB.

**Cause** (read): `run_batch` (`kuroshio-gateway/src/http/batch.rs`) reserves only the text, and `parse_batch` decodes every call before `Exchange` admits any. A key of 4 bytes of text then takes about 100. `parse_body` (`http/extract.rs`) starts one blocking thread per body, without `THREAD_PERMITS`, so all admitted bodies are expanded at once. A single commit has the same gap: 8 MiB of patch operations are all decoded before `validate_limits` counts them, and 24 callers took a node of 512 MiB from 70 to 307 MiB.

**Fix:** reserve an upper bound of the decoded size before parsing, or decode and admit a batch line by line. Parse under `THREAD_PERMITS`, and stop at the first exceeded total.
