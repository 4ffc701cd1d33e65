# Leads on tokens and erasures

| Lead | Verdict |
|---|---|
| A deletion misses the lease of a removed node | Shown, and [fixed](fixed/removed-node-serves-deleted-database.md) |
| The first page of a stream skips the token lease | Shown by a test of the gateway, and [fixed](fixed/reflection-stream-outlives-token.md) |
| An erasure misses the entries that a `pop` has moved into its range | Shown by a test of the pipeline, and [fixed](fixed/kn26-erased-values-stay-readable.md) for new records |
| A purge leaves claimed entries | Shown, and [fixed](fixed/purge-leaves-claimed-entries.md) |
| A secret returns after the catalog has lost its revocation | [Fixed](fixed/lost-revocation-revives-secret.md) while a shard lists its fence |
| A disk from before a revocation by `08ba9a9b` accepts that token between the upgrade and the arrival of the floor | Not tried. A shard without a floor looks like one of a new cluster |
| A removed node's key stays trusted by nodes with an old catalog, and connections outlive a rotation | Not tried |
