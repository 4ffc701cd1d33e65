# A move took effect long after the revocation of its token

**Found by** a model-run test of the known caveats.

**Symptom.** An `admin` token requested a slow move, and was revoked. The database changed its region 38 s after the 200.

**Cause.** Only the first write of a move carries the token. Its steps run as the nodes.

**Fix.** That write also stores the secret's id, in a table that nodes do not copy, so no format changes. After its fences, a confirmation aborts every unfinished move
whose secret is invalid. It waits for a sealed one, and reports the source's nodes as unconfirmed if the move has not ended within 7 s.

**Cost.** The routine rotation of a token aborts its moves too, and they must be requested again. A confirmation needs one more read of the catalog.

**Limit.** A gateway of `3fea47d4` stores no secret. The cluster still finishes a creation or deletion whose first write precedes the fence.

**Test.** `revocation_aborts_only_the_moves_of_its_token` in `crates/kuroshio-gateway/tests/server/revocation.rs`.
