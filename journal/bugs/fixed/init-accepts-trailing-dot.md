# A host with a trailing dot founded a cluster that no command could reach

- **Found by** model-run tests of the operator's tools.
- **Cause.** The dot was copied into the certificate, where it makes the name malformed.
- **Fix.** `issue_server_certificate` omits it.
- **Test.** `certificate_is_valid_for_a_host_with_a_trailing_dot`.
