# A read token got 403 for `get_incarnation` in a batch

Found by a model-run test of access control.

**Cause.** `get_required_access` gave `Operation::Describe` the default, `Write`. That affected `/v1/batch` and `Exchange`, and so both SDKs.

**Fix.** It needs `Read`, like its own route.

**Test.** `each_call_needs_the_access_of_its_own_route` compares each call of a batch with its route at every level.
