# A graceful stop lost the new secret of a rotation

**Found by** a model-run test of upgrades.

**Symptom.** A node that got SIGTERM during `token rotate` exited after 3.3 s without a reply. The old secret was invalid, and nobody had the new one.

**Cause.** The gateway closed its connections after 3 s, and a confirmation takes at least 6 s.

**Fix.** The gateway tracks its administrative changes, and waits up to 20 s more for them. It refuses a change that would begin during that wait.
A longer `shutdown_timeout` would have let any slow client delay every stop.

**Cost.** A stop during an administrative change takes longer. After a crash, the secret is still lost, and the token must be rotated again.

**Test.** `shutdown_waits_for_the_new_secret_of_a_rotation` in `crates/kuroshio-gateway/tests/server/tokens.rs`.
