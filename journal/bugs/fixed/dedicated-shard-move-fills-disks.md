# The controller's move of a large database filled the disks repeatedly

- **Found by** model-run tests of the core. Other tenants got `disk_full` for 72% of their commits.
- **Cause.** The founding of a dedicated shard, and the moves to and from it, ignored the size of the database.
- **Fix.** Each needs three times that size as spare space on every member (`move_space.rs`). With twice the size, balance moves left
  a node 2 MiB above its reserve.
- **Cost.** A database without that space stays on its shard.
- **Test.** `large_database_moves_only_once_its_copy_fits`.
