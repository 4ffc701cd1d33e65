# A restarted node never rejoined if the peers' names also had a silent address

- **Found by** model-run tests of [the refusal of unverified processes](restarted-replaced-machine-confirms-revocation.md), which caused it. No release had it.
  With a further AAAA or A record whose packets were dropped, no node became ready after a restart.
- **Cause.** The connector skipped the other IP version and gave each address its own timeout. The probe had one timeout for all addresses, so it never passed a silent first one.
- **Fix.** Both use `try_addresses`. A name is silent only if no address answers and one of them times out or has no route.
- **Test.** `new_process_is_accepted_if_it_answers_at_a_later_address_of_its_name`.
- **Cost.** Each earlier address that drops packets delays a probe by 0.5 s, as it does a connection. A node whose IP address has changed is accepted once its peers resolve the new one, if the old one is silent.
