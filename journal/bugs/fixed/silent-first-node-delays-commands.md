# A silent first node added 30 s to each request of a `cluster` command

- **Found by** model-run tests of the core: `cluster show` took 30 s, and `cluster drain` 65 s.
- **Cause.** Each request tried the nodes of `cluster.json` in order, with a timeout of 30 s.
- **Fix.** It goes to the first node that answers `/healthz`. Further nodes are probed every 250 ms. The request itself is not raced, because a late copy of a change could undo a later one.
- **Cost.** One more connection per request. A command that changes the cluster still waits 5 s for the silent node's status.
- **Test.** `cluster_command_does_not_wait_for_a_silent_first_node`.
