# After an override, a revocation and a deletion answered 200 from one disk

- **Found by** a model-run test of the documented caveats.
- **Symptom.** The survivor confirmed both and lost its disk. The two other nodes returned, and served the token and the database.
- **Cause.** A sole voter refused only the commits of tenants.
- **Fix.** It also refuses to create, configure or delete a database. A confirmation of fences asks each shard for its committed voters, and names the members of one that has a single voter, so a revocation takes effect and answers 202.
  A change of a database succeeds only if the catalog has two voters afterwards, and the creation of a token only if it has them before.
- **Rejected.** Refusing all changes of the catalog. A revocation is urgent, and the second voter may be a node that has yet to be added.
- **Cost.** One more round trip to the catalog's leader for each request that changes databases or creates a token, and one more request per shard for a confirmation.
- **Test.** `sole_voter_enforces_a_revocation_and_confirms_no_change`.
