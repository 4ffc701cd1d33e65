# Drained nodes on machine images served a second history

Found by a model-run test.

- **Symptom:** Three nodes were drained after three others had joined, and then started on earlier machine images. They answered strong reads with old data, and repeated sequence numbers. Only the current history was ever stopped.
- **Cause:** The former voters answered each other's recovery, and read their own old watermarks. Their topology lacked the later nodes, so they never asked those for a second history.
- **Fix:**
  - They [wait for unknown peers](image-before-added-region.md), whose topology supersedes their membership.
  - If those connect only later, the search for a second history asks them too, so the former voters refuse requests.
  - The heartbeat of a leader that is no known member does not end that wait.
- **Also found, by the simulator:** With two of the three drained, the third completed its recovery with their answers. Its leader kept counting on the entries that it had lost, so it never caught up. It now asks for its readmission.
- **Limits:** While the later nodes are unreachable, and for about 6 s afterwards, the former voters serve their old state.
- **Tests:** The simulator's `drained_nodes_on_images_do_not_resume_beside_their_successors`, and `drained_nodes_that_have_resumed_on_images_refuse_requests_beside_their_successors` on processes.
