# `createDatabases` of over 64 names got a false `conflict` while a gateway was down

- **Found by** a model-run test of [the fix](retried-creation-reaches-later-database.md) that caused it.
- **Symptom.** One name of the list had once been deleted, and the first attempt met a refused connection.
- **Cause.** Both SDKs counted every attempt as one that may have taken effect before a deletion.
- **Fix.** An attempt that got no connection does not count.
- **Limit.** The TypeScript SDK needs the `syscall` of the runtime's error, which Node.js provides and browsers do not. Repeating the call is safe.
- **Tests.** `refused_connection_causes_no_conflict_in_a_long_list_with_a_deleted_name` in the gateway, and the test of that name in `api.test.ts`.
