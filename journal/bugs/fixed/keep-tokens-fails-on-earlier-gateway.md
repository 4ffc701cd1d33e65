# `restore --keep-tokens` failed on a gateway of `3fea47d4`

Found by a model-run test of the operator's tools. It loaded everything, and then deleted the copy. Conversely, that release's `force-recovery` got only a timeout from an upgraded node without a quorum.

**Cause.** The earlier gateway refuses `Rebinding.source_time_ms`. The upgraded node waited for a token lease for longer than the earlier command waits.

**Fix.** A refused import is repeated without the field, which only cluster version 8 stores. An override without a proof waits 3 s for the lease, and its error names the command line to use.

**Tests.** `import_omits_the_source_time_only_if_the_gateway_refuses_it`, `override_without_a_token_lease_needs_the_key_of_the_node`.
