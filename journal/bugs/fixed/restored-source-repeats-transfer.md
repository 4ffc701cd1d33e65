# The transfer recipe deposited twice from a source that was restored under another name

Found by reading, and reproduced with a copy of the outbox.

- **Symptom.** A copy that still had an outbox entry of its original deposited the amount again.
- **Cause.** The request id of the deposit contained the current name of the source.
- **Fix.** The entry stores the name under which the transfer began. Dropping the name instead would lose a transfer if two sources used one id.
- **Cost.** The name is part of the withdrawal's bundle. To repeat an earlier `startTransfer` on a copy, the caller passes the original name.
- **Test.** "transfer from a copy of the source under another name" in `examples/recipes.test.ts`.
