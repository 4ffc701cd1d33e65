# A node with a new disk cannot find the cluster after the other founders have left

Found by model-run tests of the known issues. `/readyz` stayed at "the node has no copy of the catalog yet".

- **Cause.** A node asked only the nodes of its own topology, and nobody connects to a node without replicas.
- **Fix.** In each round the controller sends up to 8 addresses to each silent node of its region. A node that needs a copy also asks those contacts,
  and the ones in its `spec.json`. It still needs two peers with a copy that nobody names as removed.
- **Rejected.** Taking the copy from the one inbound peer, which may itself be removed.
- **Cost.** The controller keeps dialing a dead node until its removal. A region without a controller still needs a current `spec.json`.
- **Tests.** `discovery.rs` of the simulator's scenarios.
