# A node that had missed a rotation verified a stale cluster directory

- **Found by** a model-run test.
- **Symptom.** With only that node running, `rotate certificates` in a copy from before the rotation wrote files under the retired authority.
- **Cause.** One answer with the directory's secrets counted as proof.
- **Fix.** The proof is a majority of the nodes, or an answer from the catalog.
- **Cost.** With neither, a rotation needs `--offline`.
- **Test.** `node_that_missed_the_rotation_does_not_verify_an_earlier_copy_of_the_directory`.
