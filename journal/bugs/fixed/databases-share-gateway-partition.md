# Two databases could share a counter of a gateway's memory

Found by a model-run review. The gateway hashed the whole id, which includes a time, so any two databases shared their refusals with a probability of 1 in 4,096.
Like the router, it now hashes the consecutive bits. Large reads and feed polls in a batch still count by a hash of the name.
Test: `databases_with_different_creation_times_share_no_partition`.
