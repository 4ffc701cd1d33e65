# `add-node` failed in a directory that was restored from `founding.json`

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** It advised plain text for a node of a TLS cluster, or on loopback registered an `http` URL. The plan's other settings were dropped silently.
- **Cause:** It took all settings from an existing `node.toml`.
- **Fix:** `founding.json` keeps the plan's `[config]`, which applies if no `node.toml` exists. With the file of an earlier release, the node gets the generated certificate, or the command asks for the operator's. A warning names the source of the settings. `cluster confirm` names a missing node directory, instead of blaming the node.
- **Test:** `founding_file_alone_gives_a_new_node_tls_and_the_planned_settings`.
