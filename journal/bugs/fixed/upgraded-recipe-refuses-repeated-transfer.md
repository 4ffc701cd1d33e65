# The transfer recipe could not repeat a transfer of its earlier version

Found by a model-run test. It was a regression of [the stored origin](restored-source-repeats-transfer.md).

- **Symptom.** The repeated `startTransfer` threw `request_id_conflict` for good, although the gold was withdrawn.
- **Cause.** `origin` changed the bundle under the same permanent request id.
- **Fix.** After that conflict, the recipe repeats the bundle without `origin`. The id is taken, so this returns the first outcome or conflicts again.
- **Cost.** The earlier recipe still cannot repeat a transfer of the current one.
- **Test.** "transfer that a recipe without origin started".
