# A cluster directory from before a rotation of the authority made the retired secrets valid again

- **Found by** model-run tests of the operator's tools.
- **Cause.** A node whose certificate had an unknown issuer counted as down, and one node with the old secrets would have sufficed.
- **Fix.** With generated certificates, an unknown issuer counts as other secrets. The command is refused if half of the nodes that
  answer have other secrets.
- **Limit.** If no node answers, nothing shows the directory's age. The command [is then refused](kn28-stale-directory-revives-authority.md).
- **Test.** `copy_of_the_directory_with_a_retired_authority_is_refused`.
