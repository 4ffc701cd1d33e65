# Connections of expired tokens stayed protected

**Found by** a model-run test of access control.

**Symptom.** At the connection limit, 894 idle connections of expired tokens stayed open, and about 90 of a valid token were closed.

**Cause.** The table of connections examined its credentials only after a change of the token revision, and an expiry is none. Sessions tested the expiry separately.

**Fix.** `Catalog::is_grant_current` alone decides whether an earlier authentication still holds. Sessions and connections use it, and authenticate again if it does not.
The table keeps the grant that expires first, so an eviction still needs no scan.

**Test.** `connection_of_an_expired_token_is_evicted_first` in `crates/kuroshio-gateway/tests/server/tokens.rs`. Its first version passed without the fix, because the first eviction always scans.
