# A rotation from an earlier copy of the directory skipped a node

- **Found by** model-run tests of the operator's tools. The node kept the old admin token, and `confirm` succeeded. A copy from before
  a rotation also gave a new node the retired token.
- **Cause.** The commands took the nodes and the secrets from `founding.json` alone.
- **Fix.** `rotate` and `confirm` fetch the topology first. `founding.json` also lists the hashes of all sets of secrets that it has
  had, and a command is refused if the nodes that answer report none of them, or refuse its token.
- **Test.** `earlier_copy_of_the_directory_neither_skips_a_node_nor_revives_a_secret` in
  `crates/kuroshio/tests/operations/cluster_directory.rs`.
- **Cost.** Each command first asks all nodes for their status, which takes up to 5 s if one is silent. `switch` and `finish` need the
  catalog. `certificates` must work without it, because it is the remedy for expired certificates.
