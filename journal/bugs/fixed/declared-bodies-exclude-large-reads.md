# Two request heads excluded the large reads of other tenants

Found by model-run tests of the guards.

**Symptom.** On a node of 512 MiB, two heads that declared about 8 MB each made every range read of 200 KB get 429 for 60 s.

**Cause.** A declared body was reserved until its timeout, and the share rule judged a holder by its size before the addition.

**Fix.** The addition counts too, unless the holder has under a sixteenth of the limit. Without that exception a buffer of half the budget
would fit only on an idle node. The missing part of a body is released after 5 s, and a batch above 1 MiB is refused from its head.

**Cost.** An upload that takes longer than 5 s can be refused part of the way on a busy node.

**Tests.** `second_buffer_of_a_holder_stays_within_its_share` and `declared_bodies_stay_within_the_share_and_release_it`.
