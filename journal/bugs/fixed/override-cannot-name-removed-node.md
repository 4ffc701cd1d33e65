# After the replacement of a node, the override could not resume earlier disks

- **Found by** model-run tests of the operator's tools.
- **Symptom.** The old disks waited for the replaced node. The command refused its name, and the nodes refused that of its replacement.
- **Cause.** The command checked names against the current cluster file, and the nodes against their old topology.
- **Fix.** The command also accepts every name that a replica reports, and sends each node only the names that it has reported.
- **Test.** `override_names_a_node_that_only_the_old_disks_know`.
