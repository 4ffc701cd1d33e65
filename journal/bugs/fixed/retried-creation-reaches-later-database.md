# One SDK call of `createDatabase` takes effect again after a deletion

Found by a model-run test of the clients.

- **Symptom.** The first attempt created the database, and its reply was lost. Another client deleted it. The retry created the name again, or overwrote the settings of its successor.
- **Cause.** Both SDKs first presumed a new name. They took every `conflict` to mean that this guess had been wrong from the start, and sent the definition again under the current version.
- **Fix.** The second round is refused if an incarnation has changed and the first had more than one attempt. A list of up to 64 names is described first, so a refused connection alone causes no `conflict` there.
  Describing every list first was rejected: 60,000 names would take about 940 further round trips to the catalog.
- **Cost.** One more round trip for a new name. A longer list with a recreated name gets `conflict` if it needed a retry, [other than for lack of a connection](long-creation-list-conflicts-after-refused-connection.md); repeating the call is safe.
- **Tests.** `retry_of_a_creation_does_not_undo_a_deletion` in the gateway, and "the retry of a creation spares a later database of the name" in `api.test.ts`. Both fail without the fix.
  The tester's script withholds the reply to the first request with the name, which is now the description, so its set-up no longer applies.
- **A regression of the fix.** After a loss of commits, a description names the next incarnation of a database that the catalog lists and its shard lacks, and a creation under that number got `conflict` for ever.
  Two tests of `resumption.rs` showed it. The catalog now compares such a record with its shard first. Before, the guess of incarnation 0 had hidden this for names that were never recreated.
