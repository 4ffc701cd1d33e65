# While DNS fails, connected and ready nodes time out on every commit and read above 128 KiB

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/dns-outage-blocks-large-messages.py` shows it.

- **Class:** unavailability with false health. The same cause as `dns-outage-prevents-reconnection`.
- **Trigger:** only the name server fails (SERVFAIL). All nodes run, and all their connections stay up.
- **Expected:** a commit or read of 250 kB works, as the small ones do.
- **Actual:** 503 `timeout` through each node but the leader. `/readyz` is 200 on all nodes.
- **Cause:** `select_channel` (crates/kuroshio-transport/src/connector.rs) sends large and bulk messages on their own TCP connections, which
  open on demand and close after 60 to 120 idle seconds. `connect_to_host` resolves the name for each attempt, and keeps no earlier address.
  By reading, snapshots within a region fail likewise.
- **Repeats:** 3 of 3. The control (DNS answers) passes.
- **Fix:** keep each peer's last verified address, and dial it when a lookup fails or is slow. Mutual TLS makes a stale address harmless.
