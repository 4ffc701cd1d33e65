# After a rotation of the authority and a restart, `backup --follow` silently stored nothing

- **Found by** model-run tests of the operator's tools.
- **Cause.** The failover read the cluster file again and its probe succeeded, but it replaced the client only if the URLs had changed.
- **Fix.** It also compares the authority and the token. `restore`, `import` and `watch` share the code.
- **Test.** `followed_backup_continues_after_a_rotation_and_a_restart`.
