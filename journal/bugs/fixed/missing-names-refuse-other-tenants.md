# One tenant's calls to missing databases got another tenant's commits refused

Found by a model-run test.

- **Symptom.** Beside batches of reads to unused names, 8 to 18% of another tenant's first commits got 429.
- **Cause.** `CoalescedReader` had one batch of 1,000 keys for all tokens, its children and the node itself, and refused whoever came last.
- **Fix.** A batch has no size limit. It takes one read for each 1,000 keys, and delays the next batch by 20 ms for each, so the catalog's load keeps its bound.
  Each token and each child has a share of the unanswered keys, and the node's own keys are never refused.
- **Cost.** Another tenant's lookup waits behind up to 4,000 keys of a token for each node, at 50,000 per second. Above about 33,000 keys of one child, its parent still refuses that child's whole read.
  Lookups of unknown tokens have one share. A parent of an earlier release refuses as before.
- **Test.** `missing_names_of_one_token_refuse_no_lookup_of_another`.
