# A `token confirm` on a node with an old image locked the current admin token out of every node

- **Found by** a model-run test of [the list of admin tokens](kn22-earlier-release-retired-admin-token-returns.md), before any release.
- **Symptom.** In a cluster from `08ba9a9b`, the first confirmation reached a node on an image from before a rotation. The current token then got 401 everywhere, for good.
- **Cause.** The answering node wrote its own tokens as the cluster's list, once.
- **Fix.** Only `POST /v1/cluster/confirm` writes a first list, and only if every node reports the same secrets; it names the others. The list is replaced whenever all nodes agree on other tokens.
- **Rejected.** Hashes from the command line. Whoever has the retired token can send those too, and earlier command lines send none.
- **Cost.** A `cluster confirm` that changes the list takes 6 s longer. `token confirm` alone no longer protects against such an image.
- **Tests.** `confirmation_retires_the_admin_tokens_of_an_earlier_release`, and on real processes `list_of_admin_tokens_needs_the_agreement_of_all_nodes`.
