# `retire-region` retired a region whose nodes answered it with 401

- **Found by** model-run tests of the operator's tools. The region was cut off and had missed a rotation.
- **Cause.** Every error counted as silence, also in `force-recovery --absent`.
- **Fix.** HTTP 401, 403 and 429 and an invalid certificate count as answers. A reset or a 5xx does not, because a proxy gives those for a dead node.
- **Tests.** `node_that_refuses_the_token_is_neither_retired_nor_absent`, `own_certificate_is_served_and_its_expiry_and_a_failed_reload_are_reported`.
