# After a confirmation, the command line of `08ba9a9b` could not rotate the admin token

- **Found by** a model-run test, before any release.
- **Symptom.** `switch` failed with 401 from every node.
- **Cause.** That command line writes a `spec.json` whose tokens must be in [the catalog's list](confirmation-on-image-locks-out-admin.md), and the list never changed.
- **Fix.** After each start and reload, a node with such a file and another list asks all nodes for their secrets, and replaces the list if they agree.
- **Rejected.** Accepting an unlisted token beside a listed one. An image from the middle of the earlier rotation has the same form.
- **Limit.** With `--absent`, the nodes cannot agree, so that command line still fails safely at `switch`.
- **Test.** `list_of_admin_tokens_follows_a_rotation_by_an_earlier_command_line`.
