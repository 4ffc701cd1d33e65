# Nodes reloaded a certificate that was not valid yet, and every new client connection failed

- **Found by** model-run tests of the operator's tools.
- **Cause.** A reload checked only that the key matched.
- **Fix.** It refuses a changed peer or client certificate that is not valid at the node's time. An unchanged one passes, so that its
  expiry does not block a rotation of the admin token.
- **Test.** `own_certificate_is_served_and_its_expiry_and_a_failed_reload_are_reported`, with an expired certificate.
